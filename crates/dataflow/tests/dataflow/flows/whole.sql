CREATE MATERIALIZED VIEW front_page AS
SELECT s.id, s.title, count(v.user_id) AS votes
FROM stories s LEFT JOIN votes v ON v.story_id = s.id GROUP BY s.id, s.title
ORDER BY votes DESC, id LIMIT 25;

CREATE MATERIALIZED VIEW newest AS
SELECT s.title, u.name FROM users u JOIN stories s ON s.author = u.id ORDER BY s.id DESC LIMIT 25;

CREATE MATERIALIZED VIEW second_page AS SELECT id FROM stories ORDER BY id DESC OFFSET 25 LIMIT 25;

CREATE MATERIALIZED VIEW totals AS SELECT count(*), avg(id), max(id) FROM comments;

CREATE MATERIALIZED VIEW votes_cast AS SELECT user_id, count(*) FROM votes GROUP BY user_id;

CREATE MATERIALIZED VIEW comments_written AS SELECT author, count(*) FROM comments GROUP BY author;

CREATE MATERIALIZED VIEW top_commenters AS
SELECT author, count(*) FROM comments GROUP BY author ORDER BY count(*) DESC LIMIT 10;

CREATE MATERIALIZED VIEW by_count WITH (key = 'votes') AS
SELECT story_id, count(*) AS votes FROM votes GROUP BY story_id;

CREATE MATERIALIZED VIEW latest_author AS
SELECT name FROM users WHERE id = (SELECT max(author) FROM stories);
