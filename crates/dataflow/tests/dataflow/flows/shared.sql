CREATE MATERIALIZED VIEW replies WITH (key = 'story_id') AS
SELECT c.story_id, c.id FROM comments c JOIN users u ON u.id = c.author WHERE c.parent IS NOT NULL;

-- A wider view, made later, with another filter.
CREATE MATERIALIZED VIEW threads WITH (key = 'story_id') AS
SELECT c.story_id, c.id, u.name FROM comments c JOIN users u ON u.id = c.author WHERE c.parent IS NULL;

CREATE MATERIALIZED VIEW remarks WITH (key = 'story_id') AS
SELECT story_id, count(*) FROM comments GROUP BY story_id;

-- Totals under different filters come from one scan.
CREATE MATERIALIZED VIEW answers WITH (key = 'story_id') AS
SELECT story_id, count(*), sum(author) FROM comments WHERE parent > 0 GROUP BY story_id;

CREATE MATERIALIZED VIEW busy AS
SELECT user_id, count(*) AS votes, sum(story_id) FROM votes GROUP BY user_id;

-- Whole views that filter and project another.
CREATE MATERIALIZED VIEW busiest AS SELECT user_id FROM busy WHERE votes > 100 AND user_id > 5;

CREATE MATERIALIZED VIEW newest AS
SELECT s.id, s.title, u.name FROM stories s JOIN users u ON u.id = s.author ORDER BY s.id DESC LIMIT 50;

CREATE MATERIALIZED VIEW newest_named AS SELECT id, name FROM newest WHERE title LIKE 'a%' ORDER BY name;

-- A shorter list.
CREATE MATERIALIZED VIEW very_newest AS
SELECT s.id, s.title FROM stories s JOIN users u ON u.id = s.author ORDER BY s.id DESC LIMIT 5;

-- This one would have to hold all of `busy` to share it.
CREATE MATERIALIZED VIEW top_voters AS SELECT user_id FROM busy ORDER BY votes DESC, user_id LIMIT 5;
