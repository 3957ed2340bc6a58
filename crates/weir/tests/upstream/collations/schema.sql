CREATE EXTENSION citext;
CREATE TYPE mood AS ENUM ('ok', 'Sad');
CREATE TYPE pair AS (a int, b int);
CREATE DOMAIN handle AS varchar(20);
CREATE TABLE users (
    id int PRIMARY KEY, name text, nick handle, code char(3), mail citext, tags text[], data jsonb, mood mood,
    raw text COLLATE "C", price money, prices money[], place pair);
CREATE INDEX ON users (name);
CREATE INDEX ON users (lower(name));
INSERT INTO users VALUES
    (1, 'alice', 'a', 'b', 'a_b', '{b,C}', '{"k": "b"}', 'ok', 'b', 9, '{9}', '(,)'),
    (2, 'Bob', 'B', 'C', 'a1', '{C}', '{"k": "C"}', 'Sad', 'C', 100, '{100}', '(1,2)'),
    (3, 'carol', 'c', 'a', 'Éa', '{a}', '{"k": "É"}', 'ok', 'a', 20, NULL, NULL),
    (4, 'Éß', 'D', 'É', 'f', '{É}', '{"k": "d"}', 'Sad', 'É', NULL, NULL, NULL);
CREATE TABLE posts (slug text PRIMARY KEY, author text, n int);
INSERT INTO posts VALUES ('a', 'alice', 1), ('B', 'alice', 2), ('c', 'Bob', 3);
