-- What release 0.2 stored wrongly. It wrote `folder.tar.gz` and `backup`. `answers.txt` has the right answers.
CREATE TABLE stories (id int PRIMARY KEY, kind text, score int);
INSERT INTO stories VALUES (1, 'ask', 5), (2, 'job', 20);
CREATE VIEW totals AS
  SELECT 'all' AS site, coalesce(kind, 'all') AS label, count(*) FROM stories GROUP BY ROLLUP (site, kind);
CREATE VIEW labels AS SELECT label FROM totals;
CREATE MATERIALIZED VIEW kept_labels AS SELECT label, count(*) FROM labels GROUP BY label;
CREATE INDEX by_label ON kept_labels (label);
CREATE MATERIALIZED VIEW scores AS
  SELECT score::bigint AS wide, score, count(*) FROM stories GROUP BY ROLLUP (score::bigint, score);
ALTER TABLE stories RENAME kind TO sort;

CREATE FUNCTION new_token() RETURNS text LANGUAGE sql VOLATILE
  AS $$ SELECT string_agg(chr(97 + (random() * 25)::int), '') FROM generate_series(1, 20) $$;
CREATE VIEW tokens AS SELECT new_token() AS token, generate_series(1, 5) AS n;
-- PostgreSQL refuses this.
CREATE VIEW ungrouped AS SELECT score FROM stories GROUP BY ROLLUP (ROW(sort, score));

CREATE SCHEMA ann;
CREATE SCHEMA bob;
CREATE TABLE ann.notes AS SELECT 'of ann' AS body;
CREATE TABLE bob.notes AS SELECT 'of bob' AS body;
CREATE SEQUENCE ann.numbers START 100;
CREATE SEQUENCE bob.numbers START 200;
SET search_path = ann, public;
CREATE FUNCTION public.my_notes() RETURNS SETOF text LANGUAGE sql STABLE AS 'SELECT body FROM notes';
CREATE FUNCTION public.my_number() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('numbers') $$;
CREATE VIEW public.mine AS SELECT * FROM my_notes();
CREATE MATERIALIZED VIEW public.anns AS SELECT * FROM mine;
CREATE TYPE public.mood AS ENUM ('sad', 'glad');
CREATE TABLE public.orders (id bigint DEFAULT my_number(), type text DEFAULT pg_typeof('sad'::mood)::text);
RESET search_path;

CREATE TABLE departments (id int PRIMARY KEY, open bool);
CREATE TABLE staff (id int PRIMARY KEY, department int, salary int);
INSERT INTO departments VALUES (1, true), (2, false);
INSERT INTO staff VALUES (1, 1, 0), (2, 2, 73);
CREATE VIEW team AS SELECT s.id, salary FROM staff s JOIN departments d ON d.id = department WHERE d.open;
CREATE ROLE analyst LOGIN;
CREATE SCHEMA AUTHORIZATION analyst;
GRANT SELECT ON team TO analyst;
SET ROLE analyst;
CREATE TABLE analyst.guess (n int PRIMARY KEY, word text);
INSERT INTO guess SELECT n, 'salary ' || n FROM generate_series(1, 100) n;
CREATE VIEW analyst.peek AS SELECT team.id, word FROM team JOIN guess ON n = salary WHERE word::int > 0;
CREATE MATERIALIZED VIEW analyst.kept_peek WITH (key = 'id') AS
  SELECT team.id, word FROM team JOIN guess ON n = salary WHERE word::int > 0;
RESET ROLE;

-- An index of all rows takes over the gaps of a partial one.
CREATE TABLE events (id int PRIMARY KEY, kind text, who text);
CREATE INDEX logins ON events ((who::int)) WHERE kind = 'login';
INSERT INTO events VALUES (1, 'login', '7'), (2, 'invite', 'ann'), (3, 'ping', NULL);
CREATE INDEX by_who ON events ((who::int));
DROP INDEX logins;
-- These gaps, keys and checks are all in order.
CREATE TABLE sound (id int PRIMARY KEY, kind text NOT NULL CHECK (kind <> ''), who text UNIQUE, story int REFERENCES stories);
CREATE UNIQUE INDEX ON sound ((who::int)) WHERE kind = 'login';
INSERT INTO sound VALUES (1, 'login', '7', 1), (2, 'invite', 'ann', NULL), (3, 'login', NULL, 2), (4, 'login', NULL, 2);

CREATE DOMAIN age AS int NOT NULL CHECK (VALUE >= 0);
CREATE TABLE people (id int PRIMARY KEY, karma int CHECK (karma > 0), email text NOT NULL, age age);

CREATE TABLE teams (id int PRIMARY KEY);
CREATE TABLE users (id int PRIMARY KEY, name text, team int);
INSERT INTO teams VALUES (1), (2);
INSERT INTO users VALUES (1, 'ann', 1);
-- Another transaction has updated `sound`. Before the last `ALTER`, it waits to add the user (3, 'admin', 2).
-- It commits when this one steps back from their deadlock.
BEGIN ISOLATION LEVEL READ COMMITTED;
ALTER TABLE users ADD UNIQUE (name), ADD FOREIGN KEY (team) REFERENCES teams;
INSERT INTO users VALUES (2, 'admin', 1);
DELETE FROM teams WHERE id = 2;
ALTER TABLE sound ADD note text;
COMMIT;
CREATE TABLE badges (holder text REFERENCES users (name));
INSERT INTO badges VALUES ('admin');
