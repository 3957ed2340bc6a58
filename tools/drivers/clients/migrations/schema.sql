CREATE TABLE schema_migrations (version varchar PRIMARY KEY);
CREATE TABLE topics (id bigserial PRIMARY KEY, name text);
CREATE TABLE authors (id int PRIMARY KEY, name varchar(40) NOT NULL, posts int NOT NULL DEFAULT 0, bio text);
CREATE TABLE posts (id int PRIMARY KEY, author_id int NOT NULL REFERENCES authors, title varchar(40) NOT NULL,
    score int NOT NULL DEFAULT 0, state text DEFAULT 'new', legacy text DEFAULT 'old');
CREATE TABLE comments (id bigserial PRIMARY KEY, post_id int NOT NULL, body text, flags smallint DEFAULT 0);
CREATE TABLE visits (author_id int PRIMARY KEY, total int NOT NULL);
CREATE INDEX ON comments (post_id);
CREATE MATERIALIZED VIEW post_comments WITH (key = 'id') AS
    SELECT p.id, p.title, count(c.id) AS comments FROM posts p LEFT JOIN comments c ON c.post_id = p.id GROUP BY p.id, p.title;
CREATE VIEW author_names AS SELECT id, name FROM authors;
INSERT INTO topics (name) VALUES ('general');
INSERT INTO authors (id, name) SELECT n, 'author ' || n FROM generate_series(0, 99) n;
INSERT INTO posts (id, author_id, title) SELECT -n, 0, 'old' FROM generate_series(1, 200) n;
