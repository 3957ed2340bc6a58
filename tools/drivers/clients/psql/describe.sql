\set QUIET on
CREATE TABLE authors (
    id serial PRIMARY KEY,
    name varchar(40) NOT NULL DEFAULT 'nobody',
    email text UNIQUE,
    karma integer DEFAULT -1 CHECK (karma > -100 AND karma < 1000),
    kind text CHECK (kind IN ('person', 'robot')),
    active boolean DEFAULT true,
    joined timestamp(3) with time zone DEFAULT now(),
    gone integer
);
ALTER TABLE authors DROP COLUMN gone;
CREATE TABLE "Posts" (
    id bigint GENERATED ALWAYS AS IDENTITY,
    author integer NOT NULL REFERENCES authors ON UPDATE CASCADE ON DELETE RESTRICT,
    "order" numeric(6, 2) DEFAULT 1.5,
    code char(3),
    tags text[] DEFAULT '{}',
    details jsonb DEFAULT '{"a": 1}',
    token uuid DEFAULT gen_random_uuid(),
    PRIMARY KEY (id, author),
    CONSTRAINT tagged CHECK (tags IS NOT NULL OR length(code) = 3)
);
CREATE INDEX ON "Posts" (author, "order");
CREATE UNIQUE INDEX by_token ON "Posts" (token);
CREATE VIEW names AS SELECT id, name FROM authors;
CREATE MATERIALIZED VIEW counts AS SELECT author, count(*) FROM "Posts" GROUP BY author;
CREATE INDEX counts_by_author ON counts (author);
CREATE SEQUENCE tickets INCREMENT 5 START 10;
COMMENT ON TABLE authors IS 'Who writes';
COMMENT ON COLUMN public.authors.karma IS 'What others think';
COMMENT ON VIEW names IS 'Only names';
\d
\dt
\dv
\dm
\di
\ds
\dt *ost*
\d authors
\d "Posts"
\d names
\d counts
\d by_token
\d authors_pkey
\d counts_by_author
\d tickets
\d authors_id_seq
\d "Posts_id_seq"
\d+ authors
\d+ by_token
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1;
SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, udt_name,
    character_maximum_length, numeric_precision, numeric_scale, datetime_precision, is_identity, identity_generation
FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 3;
SELECT constraint_name, constraint_type, k.column_name, k.ordinal_position
FROM information_schema.table_constraints c JOIN information_schema.key_column_usage k USING (constraint_name)
WHERE c.table_schema = 'public' ORDER BY 1, 4;
SELECT * FROM information_schema.referential_constraints;
SELECT tablename, indexname, indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 2;
SELECT conrelid::regclass, conname, pg_get_constraintdef(oid) FROM pg_constraint
WHERE connamespace = 'public'::regnamespace AND contype <> 'n' ORDER BY conname;
SELECT to_regclass('"Posts"'), to_regclass('posts'), 'PUBLIC.Names'::regclass, 'pg_class'::regclass::oid,
    pg_get_serial_sequence('authors', 'id'), obj_description('names'::regclass, 'pg_class');
-- These must work, but show what is Weir's own: owners, sizes, or a view's text.
\o /dev/null
\l+
\df
\dT
\dp
\dn
\du
\d+
\dt+
\di+
\d+ names
\d+ counts
\d pg_class
\dt information_schema.*
