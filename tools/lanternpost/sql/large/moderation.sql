-- Flags, rulings and bans.

-- read:   often
CREATE MATERIALIZED VIEW story_flags WITH (key = 'story_id') AS
SELECT story_id, count(*) AS open_flags, count(DISTINCT reporter_id) >= 3 AS is_hidden
FROM flags
WHERE state = 'open'
GROUP BY story_id;

-- read:   rarely
CREATE MATERIALIZED VIEW story_flag_reasons WITH (key = 'story_id') AS
SELECT story_id, reason, count(*) AS total, min(raised_at) AS first_raised
FROM flags
GROUP BY story_id, reason;

-- read:   rarely
CREATE MATERIALIZED VIEW story_flag_weight WITH (key = 'story_id') AS
SELECT f.story_id,
       sum(CASE f.reason WHEN 'abuse' THEN 3 WHEN 'spam' THEN 2 ELSE 1 END * p.reputation) AS weight
FROM flags f
JOIN profiles p ON p.id = f.reporter_id
WHERE f.state <> 'dismissed'
GROUP BY f.story_id;

-- read:   often
CREATE MATERIALIZED VIEW story_notice WITH (key = 'story_id') AS
SELECT DISTINCT ON (r.story_id) r.story_id, r.action, a.name AS moderator
FROM rulings r
JOIN accounts a ON a.id = r.moderator_id
ORDER BY r.story_id, r.ruled_at DESC, r.id;

-- read:   often
CREATE MATERIALIZED VIEW story_can_comment WITH (key = 'story_id') AS
SELECT d.id AS story_id, d.status = 'live' AND coalesce(o.trust, 9) > 0 AS is_open
FROM story_details d
LEFT JOIN domains o ON o.id = d.domain_id;

-- read:   rarely
CREATE MATERIALIZED VIEW story_suspect_votes WITH (key = 'story_id') AS
SELECT v.story_id, count(*) AS by_invitees
FROM votes v
JOIN profiles p ON p.id = v.account_id
JOIN stories s ON s.id = v.story_id
WHERE p.inviter_id = s.author_id OR p.reputation < 100
GROUP BY v.story_id;

-- read:   rarely
CREATE MATERIALIZED VIEW story_response_time WITH (key = 'story_id') AS
SELECT f.story_id, min(r.ruled_at - f.raised_at) AS quickest
FROM flags f
JOIN rulings r ON r.story_id = f.story_id AND r.ruled_at >= f.raised_at
GROUP BY f.story_id;

-- read:   rarely, ORDER BY id DESC LIMIT 15
CREATE MATERIALIZED VIEW my_reports WITH (key = 'reporter_id') AS
SELECT f.reporter_id, f.id, f.story_id, s.title, f.state
FROM flags f
JOIN stories s ON s.id = f.story_id;

-- read:   rarely
CREATE MATERIALIZED VIEW reporter_accuracy WITH (key = 'reporter_id') AS
SELECT reporter_id,
       round(count(*) FILTER (WHERE state = 'upheld')::numeric
             / nullif(count(*) FILTER (WHERE state <> 'open'), 0), 2) AS accuracy
FROM flags
GROUP BY reporter_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW author_strikes WITH (key = 'account_id') AS
SELECT s.author_id AS account_id, count(DISTINCT s.id) AS strikes
FROM stories s
JOIN flags f ON f.story_id = s.id AND f.state = 'upheld'
GROUP BY s.author_id;

-- read:   rarely, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW author_record WITH (key = 'account_id') AS
SELECT s.author_id AS account_id, r.id, r.action, r.story_id, s.title
FROM stories s
JOIN rulings r ON r.story_id = s.id
WHERE r.action <> 'restore';

-- read:   rarely
CREATE MATERIALIZED VIEW author_risk WITH (key = 'account_id') AS
SELECT a.id AS account_id,
       5 * coalesce(k.strikes, 0)
         + (SELECT count(*) FROM blocks b WHERE b.blocked_id = a.id) AS risk
FROM accounts a
LEFT JOIN author_strikes k ON k.account_id = a.id;

-- read:   often, ORDER BY id
CREATE MATERIALIZED VIEW active_bans WITH (key = 'account_id') AS
SELECT b.account_id, b.id, coalesce(c.slug, 'everywhere') AS scope, b.expires_at
FROM bans b
LEFT JOIN communities c ON c.id = b.community_id
WHERE b.expires_at > now();

-- read:   rarely
CREATE MATERIALIZED VIEW banned_invitees WITH (key = 'inviter_id') AS
SELECT p.inviter_id, count(*) AS banned
FROM profiles p
WHERE p.id IN (SELECT account_id FROM bans)
GROUP BY p.inviter_id;

-- read:   rarely, ORDER BY id DESC LIMIT 20
CREATE MATERIALIZED VIEW community_bans WITH (key = 'community_id') AS
SELECT b.community_id, b.id, b.account_id, a.name, m.name AS moderator
FROM bans b
JOIN accounts a ON a.id = b.account_id
JOIN accounts m ON m.id = b.moderator_id;

-- read:   sometimes, ORDER BY flagged DESC, story_id LIMIT 10
CREATE MATERIALIZED VIEW community_queue WITH (key = 'community_id') AS
SELECT x.community_id, x.story_id, count(*) AS flagged
FROM crossposts x
JOIN flags f ON f.story_id = x.story_id
WHERE f.state = 'open'
GROUP BY x.community_id, x.story_id;

-- read:   rarely, ORDER BY id LIMIT 10
CREATE MATERIALIZED VIEW topic_queue WITH (key = 'topic_id') AS
SELECT s.topic_id, f.id, f.story_id, f.reason
FROM stories s
JOIN flags f ON f.story_id = s.id
WHERE f.state = 'open' AND NOT EXISTS (SELECT 1 FROM rulings r WHERE r.story_id = s.id);

-- read:   rarely, ORDER BY what, id DESC LIMIT 20
CREATE MATERIALIZED VIEW moderator_log WITH (key = 'moderator_id') AS
SELECT moderator_id, id, action AS what, story_id AS target_id
FROM rulings
UNION ALL
SELECT moderator_id, id, 'ban', account_id
FROM bans;

-- read:   rarely
CREATE MATERIALIZED VIEW moderator_habits WITH (key = 'moderator_id') AS
SELECT moderator_id, jsonb_object_agg(action, total) AS actions
FROM (
    SELECT moderator_id, action, count(*) AS total
    FROM rulings
    GROUP BY moderator_id, action
) counted
GROUP BY moderator_id;

-- read:   rarely, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW moderator_overruled WITH (key = 'moderator_id') AS
SELECT r.moderator_id, r.id, r.story_id
FROM rulings r
WHERE EXISTS (
    SELECT 1
    FROM rulings later
    WHERE later.story_id = r.story_id AND later.id > r.id AND later.moderator_id <> r.moderator_id
);
