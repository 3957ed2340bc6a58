CREATE MATERIALIZED VIEW story_votes WITH (key = 'id') AS
SELECT s.id, s.title, s.author, count(v.user_id) AS votes
FROM stories s LEFT JOIN votes v ON v.story_id = s.id GROUP BY s.id, s.title, s.author;

CREATE MATERIALIZED VIEW story_page WITH (key = 'id') AS
SELECT s.id, s.title, u.name, s.votes FROM story_votes s JOIN users u ON u.id = s.author;

CREATE MATERIALIZED VIEW story_page_in_one WITH (key = 'id') AS
SELECT s.id, s.title, u.name, count(v.user_id) AS votes
FROM stories s LEFT JOIN votes v ON v.story_id = s.id JOIN users u ON u.id = s.author
GROUP BY s.id, s.title, u.name;

CREATE MATERIALIZED VIEW karma WITH (key = 'id') AS
SELECT u.id, u.name, count(v.user_id) AS karma
FROM users u LEFT JOIN stories s ON s.author = u.id LEFT JOIN votes v ON v.story_id = s.id
GROUP BY u.id, u.name;

CREATE MATERIALIZED VIEW discussion WITH (key = 'story_id') AS
SELECT story_id, count(*), max(id) FROM comments GROUP BY story_id;

CREATE MATERIALIZED VIEW counted_apart WITH (key = 'id') AS
SELECT s.id, (SELECT count(*) FROM votes v WHERE v.story_id = s.id) AS votes,
       EXISTS (SELECT FROM comments c WHERE c.story_id = s.id) AS discussed
FROM stories s;

CREATE MATERIALIZED VIEW feed WITH (key = 'follower') AS
SELECT f.follower, s.title, u.name
FROM users u JOIN stories s ON s.author = u.id JOIN follows f ON f.followee = u.id;

CREATE MATERIALIZED VIEW timeline WITH (key = 'follower') AS
SELECT follower, id, title FROM (
    SELECT f.follower, s.id, s.title, row_number() OVER (PARTITION BY f.follower ORDER BY s.id DESC) AS place
    FROM follows f JOIN stories s ON s.author = f.followee
) ranked WHERE place <= 20;

CREATE MATERIALIZED VIEW latest_comments WITH (key = 'story_id') AS
SELECT s.id AS story_id, c.id, u.name
FROM stories s
CROSS JOIN LATERAL (SELECT * FROM comments WHERE story_id = s.id ORDER BY id DESC LIMIT 20) c
JOIN users u ON u.id = c.author;

CREATE MATERIALIZED VIEW latest_stories WITH (key = 'author') AS
SELECT author, id, votes
FROM (SELECT *, row_number() OVER (PARTITION BY author ORDER BY id DESC) AS place FROM story_votes) s
WHERE place <= 10;

CREATE MATERIALIZED VIEW unread WITH (key = 'author') AS
SELECT parent.author, reply.id
FROM comments parent JOIN comments reply ON reply.parent = parent.id
LEFT JOIN markers m ON m.user_id = parent.author AND m.story_id = parent.story_id
WHERE m.seen IS NULL OR reply.id > m.seen;

CREATE MATERIALIZED VIEW activity WITH (key = 'author') AS
SELECT author, id, 'story' AS kind FROM stories UNION ALL SELECT author, id, 'comment' FROM comments;

CREATE MATERIALIZED VIEW voted WITH (key = 'story_id, user_id') AS SELECT story_id, user_id FROM votes;

CREATE MATERIALIZED VIEW fans WITH (key = 'author, user_id') AS
SELECT s.author, v.user_id, s.title FROM stories s JOIN votes v ON v.story_id = s.id;

CREATE MATERIALIZED VIEW titled WITH (key = 'author, initial') AS
SELECT author, left(title, 1) AS initial, id FROM stories;

CREATE MATERIALIZED VIEW recent WITH (key = 'author') AS
SELECT author, count(*) FROM stories WHERE posted > now() - interval '2 days' GROUP BY author;

CREATE MATERIALIZED VIEW well_liked WITH (key = 'id') AS
SELECT id, title FROM story_votes WHERE votes > 10 AND author <> 1;

CREATE MATERIALIZED VIEW own_feed WITH (key = 'follower') AS
SELECT f.follower, upper(u.name) FROM users u JOIN stories s ON s.author = u.id JOIN follows f ON f.followee = u.id
WHERE s.title LIKE 'Ask%';

CREATE MATERIALIZED VIEW voted_on WITH (key = 'user_id') AS
SELECT v.user_id, s.title FROM stories s LEFT JOIN votes v ON v.story_id = s.id;

CREATE MATERIALIZED VIEW either WITH (key = 'story_id') AS
SELECT story_id, v.user_id, c.id FROM votes v FULL JOIN comments c USING (story_id);

CREATE MATERIALIZED VIEW above_average WITH (key = 'id') AS
SELECT id, length(title) > (SELECT avg(length(title)) FROM stories) AS above FROM stories;

CREATE MATERIALIZED VIEW leaves WITH (key = 'story_id') AS
SELECT story_id, id FROM comments WHERE id NOT IN (SELECT parent FROM comments);

CREATE MATERIALIZED VIEW fresh_or_undated WITH (key = 'author') AS
SELECT author, id FROM stories WHERE posted IS NULL OR now() - posted < interval '1 month';

-- A test of the time inside an aggregate.
CREATE MATERIALIZED VIEW pace WITH (key = 'author') AS
SELECT author, count(*) FILTER (WHERE posted > now() - interval '1 day'), count(*) AS ever FROM stories GROUP BY author;
