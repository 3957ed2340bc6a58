-- read:   SELECT id, title, votes FROM front_page ORDER BY votes DESC, id
-- weight: 3
-- rows:   25
-- check:  title = title(id), votes = story_votes(id)
CREATE MATERIALIZED VIEW front_page AS
SELECT id, title, votes
FROM story_votes
ORDER BY votes DESC, id
LIMIT 25;

-- read:   SELECT id, title, author FROM newest_stories ORDER BY id DESC
-- weight: 1
-- rows:   25
-- check:  title = title(id), author = name(story_author(id))
CREATE MATERIALIZED VIEW newest_stories AS
SELECT s.id, s.title, a.name AS author
FROM stories s
JOIN accounts a ON a.id = s.author_id
ORDER BY s.id DESC
LIMIT 25;

-- read:   SELECT id, title FROM topic_stories WHERE topic_id = $1 ORDER BY id DESC
-- key:    topic
-- weight: 2
-- rows:   topic_stories($1), at most 15
-- check:  $1 = story_topic(id), title = title(id)
-- index:  stories (topic_id, id)
CREATE MATERIALIZED VIEW topic_stories WITH (key = 'topic_id') AS
SELECT t.id AS topic_id, s.id, s.title
FROM topics t
CROSS JOIN LATERAL (
    SELECT id, title FROM stories WHERE topic_id = t.id ORDER BY id DESC LIMIT 15
) s;

-- Stories by the accounts that one follows.
-- read:   SELECT id, title, author FROM feed WHERE follower_id = $1 ORDER BY id DESC LIMIT 10
-- key:    account
-- weight: 2
-- rows:   feed_stories($1), at most 10
-- check:  title = title(id), author = name(story_author(id))
CREATE MATERIALIZED VIEW feed WITH (key = 'follower_id') AS
SELECT f.follower_id, s.id, s.title, a.name AS author
FROM follows f
JOIN stories s ON s.author_id = f.followee_id
JOIN accounts a ON a.id = s.author_id;
