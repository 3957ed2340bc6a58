CREATE TABLE members (id int PRIMARY KEY, email text, age int, plan text);
ALTER TABLE members ADD CONSTRAINT one_email UNIQUE (email), DROP CONSTRAINT IF EXISTS one_email;
INSERT INTO members (id, email) VALUES (1, 'a'), (2, 'a');
ALTER TABLE members ADD CONSTRAINT adult CHECK (age >= 18), DROP CONSTRAINT IF EXISTS adult;
INSERT INTO members (id, age) VALUES (3, 5);
ALTER TABLE members ALTER plan SET DEFAULT 'free', ALTER plan DROP DEFAULT;
ALTER TABLE members ADD score int DEFAULT 0, DROP COLUMN IF EXISTS score;
ALTER TABLE members ALTER score SET NOT NULL, ALTER score DROP NOT NULL;
INSERT INTO members (id, score) VALUES (4, NULL);
ALTER TABLE members ALTER age SET DEFAULT 3000000000, ALTER age TYPE bigint;
ALTER TABLE members ADD low int CHECK (low < high), ADD high int;
ALTER TABLE members ADD FOREIGN KEY (low) REFERENCES members (high), ADD UNIQUE (high);
ALTER TABLE members ADD brief int, ALTER brief DROP DEFAULT;
INSERT INTO members (id) VALUES (5) RETURNING *;

CREATE TABLE rates (id int PRIMARY KEY, quoted real DEFAULT '0.1', bare real DEFAULT 0.1 CHECK (bare > 0));
INSERT INTO rates VALUES (1);
ALTER TABLE rates ALTER quoted TYPE float8, ALTER bare TYPE float8;
INSERT INTO rates VALUES (2);
SELECT * FROM rates;

CREATE TABLE weir_migrations (id int PRIMARY KEY);
INSERT INTO weir_migrations VALUES (1), (2);
DELETE FROM weir_migrations WHERE id NOT IN (SELECT id FROM weir_migrations);
CREATE VIEW applied AS SELECT id FROM weir_migrations;
SELECT * FROM applied;
CREATE TABLE pg_tables (id int PRIMARY KEY);
INSERT INTO public.pg_tables VALUES (1);
SELECT count(*) > 1 FROM pg_tables;
SELECT relname, relnamespace FROM pg_class WHERE oid IN ('weir_migrations'::regclass, 'pg_tables'::regclass);

CREATE INDEX ON members (age text_pattern_ops);
CREATE INDEX ON members (email text_pattern_ops);
CREATE INDEX ON members USING hash (age);
CREATE UNIQUE INDEX ON members USING hash (age);
CREATE INDEX ON members USING hash (age, id);
CREATE INDEX ON members USING hash (age DESC);
CREATE INDEX ON members (age) INCLUDE (id DESC);
CREATE TABLE collated (id int PRIMARY KEY, n int COLLATE "C");
CREATE TABLE collated (id int PRIMARY KEY, a varchar(5) COLLATE "C", b text[] COLLATE "C");
ALTER TABLE collated ALTER id TYPE bigint COLLATE "C";
INSERT INTO collated VALUES (1, 'short');
ALTER TABLE "collated" ALTER COLUMN "id" TYPE bigint USING "id"::bigint;
alter table "collated" alter column "a" type varchar(9) using ("a"::varchar(9));
INSERT INTO collated VALUES (3000000000, 'longer');
ALTER TABLE collated ALTER a TYPE text USING a;
SELECT * FROM collated ORDER BY id;
CREATE SEQUENCE uncached CACHE 0;
CREATE SEQUENCE twice START 1 START 2;
SELECT id FROM members FOR UPDATE OF nonesuch;
SELECT id FROM members m FOR UPDATE OF members;
SELECT id FROM members FOR UPDATE OF public.members;
INSERT INTO members (id) VALUES (5) ON CONFLICT (id DESC) DO NOTHING;
VACUUM (NONSENSE) members;
ANALYZE (FULL) members;
ANALYZE members (nonesuch);
CREATE MATERIALIZED VIEW toasted WITH (toast.key = 'id') AS SELECT id FROM members;

CREATE TABLE shown (id int, a int, b text, c int, PRIMARY KEY (id) INCLUDE (c));
CREATE INDEX shown_ordered ON shown (a DESC NULLS LAST, c NULLS FIRST, id DESC) INCLUDE (b);
CREATE INDEX shown_hashed ON shown USING hash (a);
CREATE INDEX shown_pattern ON shown (b text_pattern_ops DESC) WHERE a > 0;
SELECT pg_get_indexdef(indexrelid), indnatts, indnkeyatts, indkey::text, indoption::text, amname
  FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am m ON m.oid = relam WHERE indrelid = 'shown'::regclass;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'shown_pkey';
CREATE SEQUENCE cached CACHE 20;
SELECT seqcache FROM pg_sequence WHERE seqrelid = 'cached'::regclass;

CREATE MATERIALIZED VIEW shown_view AS SELECT id, a, b FROM shown;
CREATE INDEX shown_view_ordered ON shown_view (a DESC, b text_pattern_ops) INCLUDE (id);
SELECT indexdef FROM pg_indexes WHERE tablename = 'shown_view';
CREATE TABLE covered (id int PRIMARY KEY, a int, b int, UNIQUE (a) INCLUDE (b));
CREATE INDEX ON covered (id) INCLUDE (b);
ALTER TABLE covered DROP b;
SELECT indexname FROM pg_indexes WHERE tablename = 'covered';
INSERT INTO covered VALUES (1, 1), (2, 1);
-- A name that is too long is shortened as PostgreSQL does it, or a later statement would miss it.
CREATE TABLE organization_membership_invitation_settings (identifier_of_the_setting serial PRIMARY KEY, notification_email_address text UNIQUE, é int UNIQUE);
ALTER TABLE organization_membership_invitation_settings DROP CONSTRAINT IF EXISTS organization_membership_invitati_notification_email_address_key;
INSERT INTO organization_membership_invitation_settings (notification_email_address) VALUES ('a'), ('a');
CREATE TABLE short (id int PRIMARY KEY, éééééééééééééééééééééééééééééé int UNIQUE, organization_membership_invitation_settings_identifier_number serial UNIQUE);
CREATE TABLE a_table_whose_name_takes_nearly_all_the_room_that_a_name_has (id serial PRIMARY KEY, and_a_column_that_has_a_rather_long_name_too int UNIQUE);
CREATE INDEX ON a_table_whose_name_takes_nearly_all_the_room_that_a_name_has (id, and_a_column_that_has_a_rather_long_name_too);
SELECT relname FROM pg_class WHERE relname ~ '^(organization_|short_|a_table_)';
-- A name has the included columns too, and is one that no other table's constraint has.
CREATE TABLE again (id int PRIMARY KEY, x int CHECK (x > 0) REFERENCES again);
ALTER TABLE again RENAME TO before;
ALTER TABLE before ADD CONSTRAINT again_y_key CHECK (x < 9);
CREATE TABLE again (id int PRIMARY KEY, x int CHECK (x > 0) REFERENCES again, y int UNIQUE, UNIQUE (x) INCLUDE (y));
CREATE INDEX ON again (x, y) INCLUDE (x, id);
SELECT conname FROM pg_constraint WHERE conname ~ '^again_';
SELECT indexname FROM pg_indexes WHERE tablename = 'again';
-- A key that a new table declares twice is one constraint, so one DROP is rid of it.
CREATE TABLE doubled (id int UNIQUE, a int UNIQUE, b int, CONSTRAINT one_a UNIQUE (a), PRIMARY KEY (id), UNIQUE (id, b), UNIQUE (b, id), UNIQUE (id, b), UNIQUE (b) INCLUDE (a), UNIQUE (b));
SELECT indexname FROM pg_indexes WHERE tablename = 'doubled';
ALTER TABLE doubled DROP CONSTRAINT one_a;
INSERT INTO doubled VALUES (1, 1), (2, 1);
CREATE TABLE two_keys (id int PRIMARY KEY, PRIMARY KEY (id));
