-- Tables that release 0.2 backed up, and could not restore. `answers.txt` has what it answered before the backup,
-- but with the name of a type where it printed the oid within a record.
CREATE TABLE bare (a int, b int);
INSERT INTO bare VALUES (1, 1), (2, 2);
ALTER TABLE bare DROP a, DROP b;
CREATE TABLE computed (a int GENERATED ALWAYS AS (7) STORED);
INSERT INTO computed DEFAULT VALUES;
CREATE EXTENSION citext;
CREATE SCHEMA other;
CREATE TYPE state AS ENUM ('paid', 'a "b", c');
CREATE TYPE other."Odd" AS ENUM ('x');
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE types (one regtype, many regtype[]);
INSERT INTO types SELECT oid::regtype, ARRAY[oid::regtype] FROM pg_type WHERE typtype <> 'c';
INSERT INTO types VALUES (0, ARRAY[0::regtype]), (4000000, NULL), (NULL, '{}');
-- Records.
CREATE TABLE orders (id int PRIMARY KEY, state state, note text, at timestamptz, span int4range, tags text[], kind regtype);
INSERT INTO orders VALUES (1, 'a "b", c', E'a]\\\t(', '2020-01-01', '[1,5)', '{"x y",NULL}', 'state'::regtype), (2, NULL, '', NULL, 'empty', '{}', 'int');
CREATE TABLE kept AS SELECT id, orders AS whole, ROW(NULL::int) AS lone, ROW(id, orders) AS nested FROM orders;
CREATE TABLE gathered AS SELECT array_agg(orders ORDER BY id) AS every FROM orders;
