-- What is chosen for one reader.

-- read:   often, ORDER BY story_id DESC LIMIT 10
CREATE MATERIALIZED VIEW feed_unvoted WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, s.id AS story_id, s.title
FROM follows f
JOIN stories s ON s.author_id = f.followee_id
WHERE NOT EXISTS (SELECT 1 FROM votes v WHERE v.account_id = f.follower_id AND v.story_id = s.id);

-- read:   often, ORDER BY votes DESC, story_id LIMIT 10
CREATE MATERIALIZED VIEW feed_popular WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, s.id AS story_id, s.title, s.votes
FROM follows f
JOIN story_votes s ON s.author_id = f.followee_id;

-- read:   often, ORDER BY comment_id DESC LIMIT 10
CREATE MATERIALIZED VIEW feed_comments WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, c.id AS comment_id, a.name AS commenter, c.body
FROM follows f
JOIN comments c ON c.author_id = f.followee_id
JOIN accounts a ON a.id = c.author_id;

-- read:   sometimes, ORDER BY friends DESC, story_id DESC LIMIT 10
CREATE MATERIALIZED VIEW feed_friends_liked WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, v.story_id, count(*) AS friends
FROM follows f
JOIN votes v ON v.account_id = f.followee_id
GROUP BY f.follower_id, v.story_id;

-- read:   sometimes, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW feed_friends_saved WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, b.id, b.story_id, s.title
FROM follows f
JOIN bookmarks b ON b.account_id = f.followee_id
JOIN stories s ON s.id = b.story_id
WHERE b.folder <> 'work';

-- read:   rarely, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW feed_friends_badges WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, w.id, w.account_id AS friend_id, b.label
FROM follows f
JOIN awards w ON w.account_id = f.followee_id
JOIN badges b ON b.id = w.badge_id;

-- read:   often, ORDER BY friend_id
CREATE MATERIALIZED VIEW feed_friends_online WITH (key = 'account_id') AS
SELECT DISTINCT f.follower_id AS account_id, l.account_id AS friend_id
FROM follows f
JOIN logins l ON l.account_id = f.followee_id
WHERE l.expires_at > now();

-- read:   often, ORDER BY story_id DESC LIMIT 15
CREATE MATERIALIZED VIEW feed_by_tag WITH (key = 'account_id') AS
SELECT DISTINCT u.account_id, newest.story_id
FROM subscriptions u
CROSS JOIN LATERAL (
    SELECT story_id
    FROM taggings g
    WHERE g.tag_id = u.tag_id
    ORDER BY g.id DESC
    LIMIT 5
) newest
WHERE NOT u.muted;

-- read:   sometimes, ORDER BY story_id DESC LIMIT 10
CREATE MATERIALIZED VIEW feed_pinned WITH (key = 'account_id') AS
SELECT DISTINCT m.account_id, x.story_id, s.title
FROM memberships m
JOIN crossposts x ON x.community_id = m.community_id
JOIN stories s ON s.id = x.story_id
WHERE x.pinned;

-- read:   sometimes, ORDER BY story_id DESC LIMIT 10
CREATE MATERIALIZED VIEW feed_without_blocked WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, s.id AS story_id, s.title
FROM follows f
JOIN stories s ON s.author_id = f.followee_id
LEFT JOIN blocks b ON b.account_id = f.follower_id AND b.blocked_id = f.followee_id
WHERE b.id IS NULL;

-- read:   rarely, ORDER BY story_id DESC LIMIT 10
CREATE MATERIALIZED VIEW feed_videos WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, f.id AS story_id, f.title, f.author
FROM feed f
JOIN story_details d ON d.id = f.id
WHERE d.kind = 'video' AND d.status = 'live';

-- read:   often
CREATE MATERIALIZED VIEW feed_unopened WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, count(*) AS fresh
FROM follows f
JOIN stories s ON s.author_id = f.followee_id
LEFT JOIN read_markers m ON m.account_id = f.follower_id AND m.story_id = s.id
WHERE m.read_at IS NULL
GROUP BY f.follower_id;

-- read:   sometimes, ORDER BY paths DESC, candidate_id LIMIT 5
CREATE MATERIALIZED VIEW suggested_people WITH (key = 'account_id') AS
SELECT mine.follower_id AS account_id, theirs.followee_id AS candidate_id, count(*) AS paths
FROM follows mine
JOIN follows theirs ON theirs.follower_id = mine.followee_id
WHERE theirs.followee_id <> mine.follower_id
GROUP BY 1, 2;

-- read:   rarely, ORDER BY candidate_id
CREATE MATERIALIZED VIEW suggested_follow_backs WITH (key = 'account_id') AS
SELECT followee_id AS account_id, follower_id AS candidate_id
FROM follows
EXCEPT
SELECT follower_id, followee_id
FROM follows;

-- read:   rarely, ORDER BY liked DESC, tag_id LIMIT 5
CREATE MATERIALIZED VIEW suggested_tags WITH (key = 'account_id') AS
SELECT v.account_id, g.tag_id, count(*) AS liked
FROM votes v
JOIN taggings g ON g.story_id = v.story_id
WHERE NOT EXISTS (
    SELECT 1
    FROM subscriptions u
    WHERE u.account_id = v.account_id AND u.tag_id = g.tag_id
)
GROUP BY v.account_id, g.tag_id;

-- read:   rarely, ORDER BY friends DESC, community_id LIMIT 5
CREATE MATERIALIZED VIEW suggested_communities WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, m.community_id, count(DISTINCT m.account_id) AS friends
FROM follows f
JOIN memberships m ON m.account_id = f.followee_id
GROUP BY f.follower_id, m.community_id;

-- read:   rarely, ORDER BY liked DESC, author_id LIMIT 5
CREATE MATERIALIZED VIEW suggested_authors WITH (key = 'account_id') AS
SELECT v.account_id, s.author_id, count(*) AS liked
FROM votes v
JOIN stories s ON s.id = v.story_id
WHERE s.author_id <> v.account_id
GROUP BY v.account_id, s.author_id;

-- read:   often, ORDER BY story_id DESC LIMIT 20
CREATE MATERIALIZED VIEW my_votes WITH (key = 'account_id') AS
SELECT v.account_id, v.story_id, s.title
FROM votes v
JOIN stories s ON s.id = v.story_id;

-- read:   sometimes, ORDER BY read_at DESC, story_id LIMIT 15
CREATE MATERIALIZED VIEW my_history WITH (key = 'account_id') AS
SELECT m.account_id, m.story_id, s.title, m.read_at
FROM read_markers m
JOIN stories s ON s.id = m.story_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW my_ratings WITH (key = 'account_id') AS
SELECT account_id, count(*) AS rated, bool_and(points > 0) AS always_kind
FROM ratings
GROUP BY account_id;

-- read:   sometimes, ORDER BY story_id DESC LIMIT 10
CREATE MATERIALIZED VIEW my_threads WITH (key = 'account_id') AS
SELECT mine.author_id AS account_id, mine.story_id, d.comments, d.latest_id
FROM (SELECT DISTINCT author_id, story_id FROM comments) mine
JOIN story_discussion d ON d.story_id = mine.story_id;

-- read:   often, ORDER BY comment_id DESC LIMIT 10
CREATE MATERIALIZED VIEW my_story_responses WITH (key = 'account_id') AS
SELECT s.author_id AS account_id, c.id AS comment_id, c.body
FROM stories s
JOIN comments c ON c.story_id = s.id AND c.parent_id IS NULL;

-- read:   often, ORDER BY id LIMIT 30
CREATE MATERIALIZED VIEW my_subscriptions WITH (key = 'account_id') AS
SELECT u.account_id, u.id, t.label, t.category, u.muted
FROM subscriptions u
JOIN tags t ON t.id = u.tag_id;

-- read:   often
CREATE MATERIALIZED VIEW my_muted_tags WITH (key = 'account_id') AS
SELECT account_id, array_agg(tag_id ORDER BY tag_id) AS tag_ids
FROM subscriptions
WHERE muted
GROUP BY account_id;

-- read:   rarely
CREATE MATERIALIZED VIEW my_languages WITH (key = 'account_id') AS
SELECT v.account_id, d.language, sum(d.word_count) AS words
FROM votes v
JOIN story_details d ON d.id = v.story_id
GROUP BY v.account_id, d.language;

-- read:   rarely, ORDER BY meetup_id LIMIT 10
CREATE MATERIALIZED VIEW feed_friends_going WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, r.meetup_id, string_agg(a.name, ', ' ORDER BY a.name) AS going
FROM follows f
JOIN rsvps r ON r.account_id = f.followee_id AND r.answer = 'yes'
JOIN accounts a ON a.id = r.account_id
GROUP BY f.follower_id, r.meetup_id;

-- read:   rarely, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW my_crossposts WITH (key = 'poster_id') AS
SELECT x.poster_id, x.id, c.slug, t.clicks
FROM crossposts x
JOIN communities c ON c.id = x.community_id
JOIN story_stats t ON t.id = x.story_id;
