-- read:   SELECT id, title, votes FROM story_votes WHERE id = $1
-- key:    story
-- weight: 20
-- rows:   1
-- check:  id = $1, title = title(id), votes = story_votes(id)
-- index:  votes (story_id)
CREATE MATERIALIZED VIEW story_votes WITH (key = 'id') AS
SELECT s.id, s.title, s.author_id, s.topic_id, count(v.account_id) AS votes
FROM stories s
LEFT JOIN votes v ON v.story_id = s.id
GROUP BY s.id, s.title, s.author_id, s.topic_id;

-- read:   SELECT story_id, comments, latest_id FROM story_discussion WHERE story_id = $1
-- key:    story
-- weight: 8
-- rows:   story_comments($1), at most 1
-- check:  story_id = $1, comments = story_comments($1), story_id = comment_story(latest_id)
-- index:  comments (story_id, id)
CREATE MATERIALIZED VIEW story_discussion WITH (key = 'story_id') AS
SELECT story_id, count(*) AS comments, max(id) AS latest_id
FROM comments
GROUP BY story_id;

-- read:   SELECT id, title, author, topic, votes, comments FROM story_page WHERE id = $1
-- key:    story
-- weight: 20
-- rows:   1
-- check:  id = $1, title = title(id), author = name(story_author(id))
-- check:  topic = topic_name(story_topic(id)), votes = story_votes(id), comments = story_comments(id)
CREATE MATERIALIZED VIEW story_page WITH (key = 'id') AS
SELECT s.id, s.title, a.name AS author, t.name AS topic, s.votes, coalesce(d.comments, 0) AS comments
FROM story_votes s
JOIN accounts a ON a.id = s.author_id
JOIN topics t ON t.id = s.topic_id
LEFT JOIN story_discussion d ON d.story_id = s.id;

-- read:   SELECT id, author, body FROM story_comments WHERE story_id = $1 ORDER BY id DESC
-- key:    story
-- weight: 8
-- rows:   story_comments($1), at most 20
-- check:  $1 = comment_story(id), author = name(comment_author(id)), body = body(id)
CREATE MATERIALIZED VIEW story_comments WITH (key = 'story_id') AS
SELECT s.id AS story_id, c.id, a.name AS author, c.body
FROM stories s
CROSS JOIN LATERAL (
    SELECT id, author_id, body FROM comments WHERE story_id = s.id ORDER BY id DESC LIMIT 20
) c
JOIN accounts a ON a.id = c.author_id
ORDER BY c.id DESC;
