-- Weir also lists the indexes that it made itself, whose names end in _auto.
CREATE TABLE "Notes" (id serial PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY UNIQUE, body varchar(9) NOT NULL DEFAULT 'x', at timestamptz DEFAULT now(), author bigint REFERENCES users ON DELETE CASCADE, CHECK (id > n));
CREATE INDEX ON stories (author, title);
CREATE VIEW names AS SELECT name FROM users;
CREATE MATERIALIZED VIEW scores AS SELECT score FROM stories;
SELECT relname, relkind, relchecks, pg_get_userbyid(relowner), pg_table_is_visible(c.oid) FROM pg_catalog.pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'public' AND relname NOT LIKE '%_auto';
SELECT attname, attnum, format_type(atttypid, atttypmod), attnotnull, attidentity, (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum) FROM pg_attribute WHERE attrelid IN ('"Notes"'::regclass, 'public.scores'::regclass, 'users'::regclass) AND attnum > 0;
SELECT conname, contype, conrelid::regclass::text, pg_get_constraintdef(oid, true) FROM pg_constraint WHERE connamespace = 2200;
SELECT indisprimary, indisunique, pg_get_indexdef(indexrelid, 1, true), unnest(indkey) FROM pg_index WHERE indrelid = to_regclass('stories');
SELECT pg_get_serial_sequence('"Notes"', 'id'), to_regclass('nope') IS NULL, (('use' || name)::regclass)::text FROM (VALUES ('rs')) v (name);
SELECT 'nope'::regclass;
SELECT oid, typname, typlen, typelem, typarray FROM pg_type WHERE typname IN ('int8', '_text', 'jsonb', 'hstore');
SELECT tablename FROM pg_tables WHERE schemaname = 'public';
SELECT viewname FROM pg_views WHERE schemaname = 'public' UNION ALL SELECT matviewname FROM pg_matviews;
SELECT tablename, indexname, indexdef FROM pg_indexes WHERE schemaname = 'public' AND indexname NOT LIKE '%_auto';
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public';
SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, character_maximum_length, udt_name FROM information_schema.columns WHERE table_schema = 'public';
