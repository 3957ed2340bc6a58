-- Messages, notifications, and an account's own settings.

-- read:   often, ORDER BY id DESC LIMIT 20
CREATE MATERIALIZED VIEW inbox WITH (key = 'recipient_id') AS
SELECT m.recipient_id, m.id, a.name AS sender, m.subject, m.state
FROM messages m
JOIN accounts a ON a.id = m.sender_id
WHERE m.state <> 'archived';

-- read:   constantly
CREATE MATERIALIZED VIEW inbox_new WITH (key = 'recipient_id') AS
SELECT recipient_id, count(*) AS waiting
FROM messages
WHERE state = 'new'
GROUP BY recipient_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW inbox_folders WITH (key = 'recipient_id') AS
SELECT recipient_id, state, count(*) AS total, max(sent_at) AS latest
FROM messages
GROUP BY recipient_id, state;

-- read:   rarely, ORDER BY sent_at DESC, id LIMIT 20
CREATE MATERIALIZED VIEW inbox_starred WITH (key = 'recipient_id') AS
SELECT recipient_id, id, subject, sent_at
FROM messages
WHERE state = 'starred';

-- read:   sometimes, ORDER BY last_id DESC, other_id LIMIT 15
CREATE MATERIALIZED VIEW inbox_conversations WITH (key = 'account_id') AS
WITH both_ways AS (
    SELECT recipient_id AS account_id, sender_id AS other_id, id
    FROM messages
    UNION ALL
    SELECT sender_id, recipient_id, id
    FROM messages
)
SELECT account_id, other_id, count(*) AS exchanged, max(id) AS last_id
FROM both_ways
GROUP BY account_id, other_id;

-- read:   sometimes, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW inbox_from_strangers WITH (key = 'recipient_id') AS
SELECT m.recipient_id, m.id, m.subject
FROM messages m
WHERE m.sender_id NOT IN (SELECT followee_id FROM follows WHERE follower_id = m.recipient_id);

-- read:   rarely, ORDER BY id DESC LIMIT 5
CREATE MATERIALIZED VIEW inbox_from_staff WITH (key = 'recipient_id') AS
SELECT m.recipient_id, m.id, upper(m.subject) AS subject
FROM messages m
JOIN profiles p ON p.id = m.sender_id
WHERE p.is_moderator AND m.state = 'new';

-- read:   rarely, ORDER BY id LIMIT 10
CREATE MATERIALIZED VIEW inbox_unanswered WITH (key = 'recipient_id') AS
SELECT m.recipient_id, m.id, m.sender_id
FROM messages m
WHERE NOT EXISTS (
    SELECT 1
    FROM messages r
    WHERE r.sender_id = m.recipient_id AND r.recipient_id = m.sender_id AND r.sent_at > m.sent_at
);

-- read:   rarely
CREATE MATERIALIZED VIEW inbox_oldest_new WITH (key = 'recipient_id') AS
SELECT DISTINCT ON (recipient_id) recipient_id, id, subject
FROM messages
WHERE state = 'new'
ORDER BY recipient_id, sent_at, id;

-- read:   sometimes, ORDER BY id DESC LIMIT 20
CREATE MATERIALIZED VIEW outbox WITH (key = 'sender_id') AS
SELECT m.sender_id, m.id, a.name AS recipient, m.subject, m.state <> 'new' AS was_read
FROM messages m
JOIN accounts a ON a.id = m.recipient_id;

-- read:   rarely
CREATE MATERIALIZED VIEW outbox_read_rate WITH (key = 'sender_id') AS
SELECT sender_id, round(avg((state <> 'new')::int), 2) AS opened,
       count(DISTINCT recipient_id) AS recipients
FROM messages
GROUP BY sender_id;

-- read:   constantly
CREATE MATERIALIZED VIEW bell WITH (key = 'account_id') AS
SELECT account_id, least(count(*), 99) AS unseen
FROM notifications
WHERE NOT seen
GROUP BY account_id;

-- read:   often, ORDER BY id DESC LIMIT 15
CREATE MATERIALIZED VIEW bell_list WITH (key = 'account_id') AS
SELECT n.account_id, n.id, n.kind, a.name AS actor, n.story_id, s.title, n.seen
FROM notifications n
JOIN accounts a ON a.id = n.actor_id
JOIN stories s ON s.id = n.story_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW bell_by_kind WITH (key = 'account_id') AS
SELECT account_id, kind, count(*) AS total, bool_and(seen) AS all_seen
FROM notifications
GROUP BY account_id, kind;

-- read:   sometimes, ORDER BY last_id DESC LIMIT 10
CREATE MATERIALIZED VIEW bell_grouped WITH (key = 'account_id') AS
SELECT account_id, story_id, count(DISTINCT actor_id) AS actors, max(id) AS last_id
FROM notifications
WHERE NOT seen
GROUP BY account_id, story_id;

-- read:   sometimes, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW bell_mentions WITH (key = 'account_id') AS
SELECT n.account_id, n.id, n.actor_id, n.story_id
FROM notifications n
WHERE n.kind = 'mention' AND NOT EXISTS (
    SELECT 1
    FROM blocks b
    WHERE b.account_id = n.account_id AND b.blocked_id = n.actor_id
);

-- read:   rarely
CREATE MATERIALIZED VIEW bell_caused WITH (key = 'actor_id') AS
SELECT actor_id, count(*) AS caused, count(*) FILTER (WHERE seen) AS noticed
FROM notifications
GROUP BY actor_id;

-- read:   constantly
CREATE MATERIALIZED VIEW navigation_bar WITH (key = 'account_id') AS
SELECT a.id AS account_id, a.name, coalesce(u.unread, 0) AS unread,
       coalesce(i.waiting, 0) AS waiting, coalesce(b.unseen, 0) AS unseen
FROM accounts a
LEFT JOIN unread_count u ON u.account_id = a.id
LEFT JOIN inbox_new i ON i.recipient_id = a.id
LEFT JOIN bell b ON b.account_id = a.id;

-- read:   rarely
CREATE MATERIALIZED VIEW email_digest WITH (key = 'account_id') AS
SELECT n.account_id, jsonb_agg(n.story_id ORDER BY n.id) AS story_ids
FROM notifications n
JOIN profiles p ON p.id = n.account_id
WHERE NOT n.seen AND n.kind = 'reply' AND p.settings ? 'digest'
GROUP BY n.account_id;

-- read:   sometimes, ORDER BY blocked_id
CREATE MATERIALIZED VIEW block_list WITH (key = 'account_id') AS
SELECT DISTINCT b.account_id, b.blocked_id, a.name AS blocked
FROM blocks b
JOIN accounts a ON a.id = b.blocked_id;

-- read:   often, ORDER BY other_id LIMIT 50
CREATE MATERIALIZED VIEW hidden_people WITH (key = 'account_id') AS
SELECT account_id, blocked_id AS other_id
FROM blocks
UNION
SELECT blocked_id, account_id
FROM blocks;

-- read:   often, ORDER BY id LIMIT 20
CREATE MATERIALIZED VIEW active_logins WITH (key = 'account_id') AS
SELECT account_id, id, device, seen_at
FROM logins
WHERE expires_at > now();

-- read:   rarely
CREATE MATERIALIZED VIEW login_devices WITH (key = 'account_id') AS
SELECT account_id, string_agg(DISTINCT device, '/' ORDER BY device) AS devices,
       min(seen_at) AS earliest
FROM logins
GROUP BY account_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW onboarding WITH (key = 'account_id') AS
SELECT a.id AS account_id,
       EXISTS (SELECT 1 FROM comments c WHERE c.author_id = a.id) AS has_commented,
       EXISTS (SELECT 1 FROM memberships m WHERE m.account_id = a.id) AS has_joined,
       EXISTS (SELECT 1 FROM subscriptions u WHERE u.account_id = a.id) AS has_subscribed
FROM accounts a;
