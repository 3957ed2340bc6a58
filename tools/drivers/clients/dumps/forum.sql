-- A database with one of each thing that a dump has to carry.
CREATE EXTENSION pgcrypto;
CREATE EXTENSION "uuid-ossp";
CREATE SCHEMA audit;
CREATE TYPE rank AS ENUM ('new', 'trusted', 'it''s complicated');
CREATE FUNCTION slug(title text, gap text DEFAULT '-') RETURNS text IMMUTABLE STRICT LANGUAGE sql
    AS $$SELECT lower(replace(title, ' ', gap))$$;
CREATE TABLE users (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    name varchar(40) NOT NULL CHECK (name <> ''),
    rank rank NOT NULL DEFAULT 'new',
    token uuid UNIQUE DEFAULT uuid_generate_v4(),
    joined timestamptz(3) DEFAULT now()
);
CREATE UNIQUE INDEX ON users (lower(name));
CREATE TABLE stories (
    id serial PRIMARY KEY,
    author bigint REFERENCES users ON DELETE SET NULL DEFERRABLE,
    title text NOT NULL,
    slug text GENERATED ALWAYS AS (slug(title)) STORED,
    tags text[] DEFAULT '{}',
    extra jsonb,
    price numeric(8, 2)
) WITH (fillfactor = 80);
CREATE EXTENSION pg_trgm;
CREATE INDEX ON stories USING gin (extra jsonb_path_ops);
CREATE INDEX ON stories USING gin (title gin_trgm_ops);
CREATE INDEX ON stories USING gist (title gist_trgm_ops);
CREATE INDEX ON stories USING hash (title);
CREATE INDEX ON stories USING brin (id);
CREATE INDEX ON stories (author, id DESC) INCLUDE (title) WHERE price IS NULL;
CREATE TABLE "Comments" (id int PRIMARY KEY, story int NOT NULL REFERENCES stories, parent int REFERENCES "Comments", body text);
CREATE TABLE audit.visits (address inet, stay interval, day date, page bytea, weight float8);
CREATE SEQUENCE audit.tickets START 100 INCREMENT 5;
CREATE FUNCTION replies(of_story int) RETURNS bigint STABLE RETURN (SELECT count(*) FROM "Comments" WHERE story = of_story);
CREATE FUNCTION by_author(bigint) RETURNS SETOF stories STABLE LANGUAGE sql AS 'SELECT * FROM public.stories WHERE author = $1';
CREATE VIEW threads AS WITH RECURSIVE t AS (
    SELECT story, id, ARRAY[id] AS path FROM "Comments" WHERE parent IS NULL
    UNION ALL SELECT t.story, c.id, path || c.id FROM "Comments" c JOIN t ON c.parent = t.id) TABLE t;
CREATE VIEW busy AS SELECT id, slug(title, '_'), replies(id) FROM by_author(1);
CREATE MATERIALIZED VIEW counts AS SELECT u.id, u.name, count(s.id) FROM users u LEFT JOIN stories s ON s.author = u.id GROUP BY u.id;
CREATE UNIQUE INDEX ON counts (id);
COMMENT ON TABLE users IS 'Who writes';
COMMENT ON FUNCTION slug IS 'For links';

INSERT INTO users (name, rank, token, joined) VALUES ('Åse', 'trusted', uuid_nil(), '2025-03-30 01:30Z'), ('Bob', 'it''s complicated', NULL, 'infinity');
INSERT INTO stories (author, title, tags, extra, price) VALUES
    (1, 'Hello World', '{a,"b c",NULL}', '{"k": [1, 2.50]}', 9.9), (1, E'Tab\tand\nline \\.', DEFAULT, 'null', NULL), (NULL, '', NULL, NULL, 0);
INSERT INTO "Comments" SELECT n, 1, nullif(n / 2, 0), repeat('é', n % 7) FROM generate_series(1, 500) n;
INSERT INTO audit.visits SELECT '::1', '1 mon -2 days 00:00:03.5', '0044-03-15 BC', '\x00ff', 1e-7 FROM generate_series(1, 2);
ALTER TABLE stories ADD CHECK (price > 0) NOT VALID;
SELECT nextval('audit.tickets');
REFRESH MATERIALIZED VIEW counts;
CREATE DOMAIN email AS text NOT NULL DEFAULT 'no@one' CHECK (VALUE ~ '@');
COMMENT ON DOMAIN email IS 'An address';
CREATE TABLE invitations (address email PRIMARY KEY);
INSERT INTO invitations DEFAULT VALUES;
CREATE EXTENSION citext;
CREATE EXTENSION hstore;
CREATE TABLE boards (
    name citext PRIMARY KEY CHECK (name <> 'admin'::citext),
    parent citext DEFAULT 'Top',
    place int,
    settings hstore DEFAULT '' CHECK (cardinality(akeys(settings)) < 9),
    open tstzrange,
    flags bit(3) DEFAULT B'001',
    UNIQUE NULLS NOT DISTINCT (parent, place) DEFERRABLE INITIALLY DEFERRED
);
CREATE INDEX ON boards USING gin (settings);
CREATE VIEW top AS SELECT name, settings -> 'theme' AS theme FROM boards WHERE parent = 'TOP';
CREATE VIEW last AS SELECT max(name) FROM boards WHERE name NOT LIKE 'n%' OR strpos(name, 'EW') > 0;
INSERT INTO boards VALUES ('News', DEFAULT, 1, 'theme => "a \"b\"", x => NULL', '[2025-01-01 10:00Z,)');
