-- The pages that get a fifth of the hard site's reads. Each kind is spelled in several ways.

-- Feeds: each merges the lists of the authors whom one follows.
-- read:   constantly, ORDER BY story_id DESC
-- rows:   feed_stories($1), at most 20
CREATE MATERIALIZED VIEW home_newest WITH (key = 'account_id') AS
SELECT account_id, story_id, title, author
FROM (
    SELECT f.follower_id AS account_id, s.id AS story_id, s.title, a.name AS author,
           row_number() OVER (PARTITION BY f.follower_id ORDER BY s.id DESC) AS place
    FROM follows f
    JOIN stories s ON s.author_id = f.followee_id
    JOIN accounts a ON a.id = s.author_id
) numbered
WHERE place <= 20;

-- read:   constantly, ORDER BY story_id DESC LIMIT 20
-- rows:   feed_stories($1)
CREATE MATERIALIZED VIEW home_with_votes WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, newest.id AS story_id, newest.title,
       (SELECT count(*) FROM votes v WHERE v.story_id = newest.id) AS votes
FROM follows f
CROSS JOIN LATERAL (
    SELECT id, title FROM stories WHERE author_id = f.followee_id ORDER BY id DESC LIMIT 20
) newest;

-- Nearly everybody follows the hot story's author, so its count is under nearly every key.
-- read:   constantly, ORDER BY votes DESC, story_id DESC
-- rows:   feed_stories($1), at most 20
CREATE MATERIALIZED VIEW home_best WITH (key = 'account_id') AS
SELECT account_id, story_id, title, votes
FROM (
    SELECT f.follower_id AS account_id, s.id AS story_id, s.title, s.votes,
           row_number() OVER (PARTITION BY f.follower_id ORDER BY s.votes DESC, s.id DESC) AS place
    FROM follows f
    JOIN story_votes s ON s.author_id = f.followee_id
) numbered
WHERE place <= 20;

-- read:   often, ORDER BY story_id DESC LIMIT 20
CREATE MATERIALIZED VIEW home_one_each WITH (key = 'account_id') AS
SELECT DISTINCT ON (f.follower_id, f.followee_id) f.follower_id AS account_id, s.id AS story_id, s.title
FROM follows f
JOIN stories s ON s.author_id = f.followee_id
ORDER BY f.follower_id, f.followee_id, s.id DESC;

-- read:   often, ORDER BY story_id DESC LIMIT 20
CREATE MATERIALIZED VIEW home_unopened WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, s.id AS story_id, s.title, coalesce(d.comments, 0) AS comments
FROM follows f
JOIN stories s ON s.author_id = f.followee_id
LEFT JOIN story_discussion d ON d.story_id = s.id
WHERE NOT EXISTS (
    SELECT 1 FROM read_markers m WHERE m.account_id = f.follower_id AND m.story_id = s.id
);

-- Pages ranked by a count.
-- read:   constantly, ORDER BY votes DESC, story_id DESC
-- keys:   largest
-- rows:   topic_stories($1), at most 20
CREATE MATERIALIZED VIEW topic_top WITH (key = 'topic_id') AS
SELECT topic_id, story_id, title, votes
FROM (
    SELECT topic_id, id AS story_id, title, votes,
           row_number() OVER (PARTITION BY topic_id ORDER BY votes DESC, id DESC) AS place
    FROM story_votes
) numbered
WHERE place <= 20;

-- read:   constantly, ORDER BY comments DESC, story_id DESC LIMIT 20
-- keys:   largest
-- rows:   topic_stories($1)
CREATE MATERIALIZED VIEW topic_liveliest WITH (key = 'topic_id') AS
SELECT s.topic_id, s.id AS story_id, s.title,
       (SELECT count(*) FROM comments c WHERE c.story_id = s.id) AS comments
FROM stories s;

-- read:   constantly, ORDER BY votes DESC, story_id DESC
-- keys:   largest
-- rows:   account_stories($1), at most 10
CREATE MATERIALIZED VIEW author_top WITH (key = 'account_id') AS
SELECT a.id AS account_id, a.name, best.id AS story_id, best.title, best.votes
FROM accounts a
CROSS JOIN LATERAL (
    SELECT id, title, votes FROM story_votes WHERE author_id = a.id ORDER BY votes DESC, id DESC LIMIT 10
) best;

-- read:   often, ORDER BY votes DESC, id DESC LIMIT 20
-- keys:   largest
CREATE MATERIALIZED VIEW tag_top WITH (key = 'tag_id') AS
SELECT g.tag_id, g.id, g.story_id, s.title, s.votes
FROM taggings g
JOIN story_votes s ON s.id = g.story_id;

-- read:   often
-- keys:   largest
-- rows:   topic_stories($1), at most 1
CREATE MATERIALIZED VIEW topic_winner WITH (key = 'topic_id') AS
SELECT DISTINCT ON (topic_id) topic_id, id AS story_id, title, votes
FROM story_votes
ORDER BY topic_id, votes DESC, id DESC;

-- First pages of very long lists.
-- read:   constantly, ORDER BY story_id DESC LIMIT 20
-- keys:   largest
-- rows:   topic_stories($1)
CREATE MATERIALIZED VIEW topic_latest WITH (key = 'topic_id') AS
SELECT s.topic_id, s.id AS story_id, s.title, a.name AS author, s.votes
FROM story_votes s
JOIN accounts a ON a.id = s.author_id;

-- read:   constantly, ORDER BY account_id DESC LIMIT 20
-- keys:   largest
-- rows:   followers($1)
-- index:  follows (followee_id, follower_id)
CREATE MATERIALIZED VIEW follower_list WITH (key = 'followee_id') AS
SELECT f.followee_id, f.follower_id AS account_id,
       (SELECT name FROM accounts a WHERE a.id = f.follower_id) AS name
FROM follows f;

-- read:   constantly, ORDER BY id DESC
-- keys:   largest
CREATE MATERIALIZED VIEW tag_latest WITH (key = 'tag_id') AS
SELECT t.id AS tag_id, t.label, newest.id, newest.story_id, s.title
FROM tags t
CROSS JOIN LATERAL (
    SELECT id, story_id FROM taggings WHERE tag_id = t.id ORDER BY id DESC LIMIT 20
) newest
JOIN stories s ON s.id = newest.story_id;

-- read:   often, ORDER BY id DESC
-- keys:   largest
CREATE MATERIALIZED VIEW member_list WITH (key = 'community_id') AS
SELECT community_id, id, account_id, name
FROM (
    SELECT m.community_id, m.id, m.account_id, a.name,
           row_number() OVER (PARTITION BY m.community_id ORDER BY m.id DESC) AS place
    FROM memberships m
    JOIN accounts a ON a.id = m.account_id
) numbered
WHERE place <= 20;

-- read:   often, ORDER BY account_id DESC LIMIT 20
-- rows:   story_votes($1)
-- index:  votes (story_id, account_id)
CREATE MATERIALIZED VIEW voter_list WITH (key = 'story_id') AS
SELECT v.story_id, v.account_id, a.name
FROM votes v
JOIN accounts a ON a.id = v.account_id;
