CREATE TABLE users (id bigint PRIMARY KEY, name text NOT NULL, karma integer, tags text[]);
CREATE TABLE stories (id bigint PRIMARY KEY, author bigint, title varchar(20), score numeric(6, 2));
CREATE TABLE votes (user_id bigint, story_id bigint, weight smallint, PRIMARY KEY (user_id, story_id));
INSERT INTO users VALUES (1, 'ann', 10, '{a,b}'), (2, 'bob', NULL, '{}'), (3, 'cy', 10, NULL), (4, 'di', 0, '{b,NULL}');
INSERT INTO stories VALUES (1, 1, 'one', 1.5), (2, 1, 'two', NULL), (3, 2, 'three', 3), (4, NULL, NULL, 3), (5, 9, 'one', -1), (6, 1, 'six', 1.5);
INSERT INTO votes VALUES (1, 1, 1), (2, 1, 2), (3, 1, NULL), (1, 3, 1), (2, 5, -1), (7, 7, 0);
