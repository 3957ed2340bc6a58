-- Schemas, databases, owners, roles and stored settings. Many of these statements must fail.
\set VERBOSITY sqlstate
\pset format unaligned
SET client_min_messages = error;
CREATE ROLE app LOGIN CREATEDB;
CREATE ROLE readers;
CREATE USER guest IN ROLE readers;
CREATE DATABASE shop OWNER app TEMPLATE template0 ENCODING 'UTF8';
CREATE DATABASE shop;
BEGIN;
CREATE DATABASE other;
ROLLBACK;
DROP DATABASE weir;
DROP DATABASE nowhere;
CREATE TABLE t (id int PRIMARY KEY);
ALTER DATABASE shop SET client_min_messages = error;
ALTER DATABASE shop SET statement_timeout = '1h';
ALTER DATABASE shop SET timezone = 'Asia/Tokyo';
ALTER ROLE app SET statement_timeout = '2h';
ALTER ROLE guest IN DATABASE shop SET search_path = b, "A";
ALTER ROLE app SET statement_timeout = 'soon';
ALTER ROLE app SET nonsense = 1;

\connect shop app
SELECT current_database(), current_user, current_schema, current_setting('statement_timeout'), current_setting('timezone');
TABLE t;
TABLE weir.public.t;
CREATE SCHEMA "A";
CREATE SCHEMA b;
CREATE SCHEMA b;
CREATE SCHEMA IF NOT EXISTS b;
CREATE SCHEMA pg_mine;
CREATE SCHEMA c AUTHORIZATION guest;
CREATE TABLE "A".t (id serial PRIMARY KEY, place text DEFAULT 'a');
CREATE TABLE b.t (id serial PRIMARY KEY REFERENCES "A".t DEFERRABLE, place text DEFAULT 'b');
CREATE TABLE nowhere.t (id int PRIMARY KEY);
DROP TABLE IF EXISTS nowhere.t;
BEGIN;
SET CONSTRAINTS b.t_id_fkey DEFERRED;
INSERT INTO b.t DEFAULT VALUES;
INSERT INTO shop."A".t DEFAULT VALUES;
COMMIT;
SELECT "A".t.place, b.t.place, (SELECT "A".t.place FROM b.t) FROM "A".t, b.t;
SELECT t.place FROM "A".t, b.t;
SET search_path = nowhere, "A", b;
SHOW search_path;
SELECT current_schemas(true), 't'::regclass::text, 'b.t'::regclass::text, pg_get_serial_sequence('t', 'id');
PREPARE place AS SELECT place FROM t;
CREATE VIEW both_places AS SELECT t.place AS one, other.place FROM t, b.t other;
EXECUTE place;
SET search_path = b, "A";
EXECUTE place;
TABLE both_places;
SELECT pg_get_viewdef('both_places') AS query \gset
:query
\d t
\dt *.t
SELECT set_config('search_path', '', false);
SELECT current_schema, pg_get_expr(adbin, adrelid) FROM pg_attrdef ORDER BY 2;
EXECUTE place;
CREATE TABLE u (id int PRIMARY KEY);
RESET search_path;
CREATE SCHEMA AUTHORIZATION app;
SELECT current_schema;
ALTER TABLE b.t SET SCHEMA "A";
ALTER SEQUENCE b.t_id_seq SET SCHEMA app;
ALTER TABLE b.t SET SCHEMA app;
DROP SCHEMA b;
ALTER SCHEMA app RENAME TO b;
SELECT relnamespace::regnamespace::text, relname, pg_get_userbyid(relowner) FROM pg_class WHERE relname ~ '^t($|_)' ORDER BY 1, 2;
SELECT pg_get_viewdef('"A".both_places') AS query \gset
:query
SELECT last_value, is_called FROM b.t_id_seq;
SELECT setval('b.t_id_seq', 40);
SELECT last_value, is_called FROM b.t_id_seq;
GRANT SELECT ON "A".both_places, b.t TO readers;
GRANT USAGE ON SCHEMA "A" TO readers;
GRANT CREATE ON SCHEMA public TO guest;
ALTER DEFAULT PRIVILEGES GRANT SELECT, DELETE ON TABLES TO readers;
ALTER DEFAULT PRIVILEGES REVOKE DELETE ON TABLES FROM readers;
ALTER DEFAULT PRIVILEGES IN SCHEMA b GRANT USAGE ON SEQUENCES TO guest;
ALTER DEFAULT PRIVILEGES FOR ROLE weir GRANT ALL ON TABLES TO app;
BEGIN;
CREATE TABLE b.later (id serial PRIMARY KEY);
LOCK b.later;
INSERT INTO b.later DEFAULT VALUES RETURNING id;
COMMIT;
\ddp
\dp b.later*
ALTER TABLE b.t OWNER TO guest;
CREATE ROLE friend;
SET ROLE guest;
\dn

\connect shop guest
SELECT current_schemas(false), current_setting('statement_timeout');
SELECT has_schema_privilege('b', 'usage'), has_table_privilege('both_places', 'insert, select'), has_table_privilege('t', 'select'),
    has_database_privilege('app', 'shop', 'create'), pg_has_role('readers', 'member');
TABLE both_places;
TABLE t;
TABLE b.t;
SELECT setval('t_id_seq', 1);
SELECT last_value FROM t_id_seq;
CREATE TABLE mine (id int PRIMARY KEY);
CREATE TABLE public.mine (id int PRIMARY KEY REFERENCES t);
CREATE MATERIALIZED VIEW public.stolen AS TABLE t;
CREATE INDEX ON t (place);
ALTER TABLE IF EXISTS t ADD x int;
CREATE OR REPLACE VIEW both_places AS SELECT '' AS one, '' AS place;
COMMENT ON TABLE t IS 'mine';
DROP TABLE IF EXISTS t;
DROP SCHEMA "A" CASCADE;
CREATE SCHEMA mine;
CREATE DATABASE mine;
ALTER DATABASE shop SET timezone = 'UTC';
ALTER ROLE app SET timezone = 'UTC';
SET SESSION AUTHORIZATION app;
CREATE VIEW public.mine AS TABLE both_places;
BEGIN;
LOCK public.mine;
ROLLBACK;
SET ROLE readers;
SELECT current_user, session_user;
TABLE public.mine;

\connect shop weir
PREPARE place AS SELECT place FROM "A".t;
BEGIN;
SET LOCAL ROLE guest;
EXECUTE place;
ROLLBACK;
EXECUTE place;
BEGIN;
CREATE ROLE passing;
GRANT USAGE ON SCHEMA "A" TO passing;
GRANT SELECT ON "A".t TO passing;
SET ROLE passing;
EXECUTE place;
ROLLBACK;
SET SESSION AUTHORIZATION guest;
RESET ALL;
SELECT current_user, session_user, current_setting('is_superuser');
SET ROLE app;
DISCARD ALL;
TABLE mine;
REVOKE readers FROM guest;
TABLE mine;
DROP ROLE guest;
ALTER VIEW mine OWNER TO app;
TABLE mine;
REVOKE CONNECT ON DATABASE shop FROM PUBLIC;
\! psql -X -d shop -U guest -c '' 2>&1 | grep -o 'permission denied.*'

-- Cursors that outlive their transactions.
DECLARE alone CURSOR WITH HOLD FOR SELECT n, repeat('x', 99) FROM "A".t, generate_series(1, 30000) n;
BEGIN;
INSERT INTO "A".t VALUES (2, 'written'), (3, 'too');
DECLARE kept CURSOR WITH HOLD FOR SELECT * FROM "A".t ORDER BY id;
DECLARE plain CURSOR FOR SELECT 1;
FETCH kept;
COMMIT;
TRUNCATE "A".t CASCADE;
BEGIN;
DECLARE undone CURSOR WITH HOLD FOR SELECT 1;
FETCH kept;
ROLLBACK;
FETCH plain;
FETCH undone;
FETCH ALL kept;
MOVE 29998 alone;
FETCH ALL alone;
CLOSE ALL;
FETCH kept;

SET intervalstyle = iso_8601;
SELECT i, ARRAY[i, NULL] FROM unnest('{0, 14 months -3 days, -1:02:03.5, 0.000001, 1 day 60 s}'::interval[]) i;

DROP SCHEMA "A";
DROP SCHEMA "A", public CASCADE;
\d b.t
\connect postgres weir
SET client_min_messages = error;
ALTER DATABASE shop RENAME TO closed;
DROP DATABASE closed;
DROP ROLE app, guest, readers;
SELECT datname FROM pg_database WHERE NOT datistemplate ORDER BY 1;
