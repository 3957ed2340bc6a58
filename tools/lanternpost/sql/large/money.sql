-- Tips, jobs and badges.

-- read:   often
CREATE MATERIALIZED VIEW wallet_balance WITH (key = 'account_id') AS
SELECT w.id AS account_id, a.name, w.balance, to_char(w.balance / 100.0, 'FM9999990.00') AS shown
FROM wallets w
JOIN accounts a ON a.id = w.id;

-- A tip is one transaction, so at no position does a wallet disagree with its tips.
-- read:   often
-- check:  opening = 1000
CREATE MATERIALIZED VIEW wallet_audit WITH (key = 'account_id') AS
SELECT w.id AS account_id,
       w.balance
         + (SELECT coalesce(sum(amount), 0) FROM tips WHERE sender_id = w.id AND state = 'paid')
         - (
             SELECT coalesce(sum(amount), 0)
             FROM tips
             WHERE recipient_id = w.id AND state = 'paid'
         ) AS opening
FROM wallets w;

-- read:   sometimes, ORDER BY id DESC, change LIMIT 20
CREATE MATERIALIZED VIEW wallet_statement WITH (key = 'account_id') AS
SELECT recipient_id AS account_id, id, amount AS change
FROM tips
UNION ALL
SELECT sender_id, id, -amount
FROM tips
WHERE state = 'paid';

-- read:   sometimes
-- check:  pending = 0
CREATE MATERIALIZED VIEW wallet_pending WITH (key = 'sender_id') AS
SELECT sender_id, count(*) FILTER (WHERE state = 'pending') AS pending, sum(amount) AS spent
FROM tips
GROUP BY sender_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW tips_earned WITH (key = 'recipient_id') AS
SELECT recipient_id, sum(amount) AS earned, max(amount) AS largest,
       count(DISTINCT sender_id) AS patrons
FROM tips
GROUP BY recipient_id;

-- read:   rarely, ORDER BY given DESC, account_id LIMIT 5
CREATE MATERIALIZED VIEW tips_patrons WITH (key = 'recipient_id') AS
SELECT t.recipient_id, a.id AS account_id, a.name, sum(t.amount) AS given
FROM tips t
JOIN accounts a ON a.id = t.sender_id
GROUP BY t.recipient_id, a.id;

-- read:   rarely
CREATE MATERIALIZED VIEW tips_from_followers WITH (key = 'recipient_id') AS
SELECT t.recipient_id, f.follower_id IS NOT NULL AS follows_me, sum(t.amount) AS given
FROM tips t
LEFT JOIN follows f ON f.follower_id = t.sender_id AND f.followee_id = t.recipient_id
GROUP BY 1, 2;

-- read:   often
CREATE MATERIALIZED VIEW story_tip_jar WITH (key = 'story_id') AS
SELECT s.id AS story_id, coalesce(sum(t.amount), 0) AS tipped
FROM stories s
LEFT JOIN tips t ON t.story_id = s.id
GROUP BY s.id;

-- read:   rarely, ORDER BY id DESC LIMIT 5
CREATE MATERIALIZED VIEW story_big_tips WITH (key = 'story_id') AS
SELECT t.story_id, t.id, t.amount
FROM tips t
WHERE t.amount > (SELECT avg(o.amount) FROM tips o WHERE o.story_id = t.story_id);

-- read:   sometimes
CREATE MATERIALIZED VIEW job_page WITH (key = 'job_id') AS
SELECT j.id AS job_id, initcap(j.position) AS position, j.salary, a.name AS contact, t.label
FROM jobs j
JOIN accounts a ON a.id = j.poster_id
JOIN tags t ON t.id = j.tag_id;

-- read:   rarely, ORDER BY other_id DESC LIMIT 5
CREATE MATERIALIZED VIEW job_alternatives WITH (key = 'job_id') AS
SELECT j.id AS job_id, o.id AS other_id, o.salary
FROM jobs j
JOIN jobs o ON o.tag_id = j.tag_id AND o.id <> j.id
  AND o.salary BETWEEN j.salary * 0.9 AND j.salary * 1.1;

-- read:   sometimes, ORDER BY id DESC LIMIT 5
CREATE MATERIALIZED VIEW tag_jobs WITH (key = 'tag_id') AS
SELECT tag_id, id, position, is_remote
FROM jobs
WHERE closes_at > now();

-- read:   rarely
CREATE MATERIALIZED VIEW tag_salaries WITH (key = 'tag_id') AS
SELECT tag_id, min(salary) AS lowest, round(avg(salary), 2) AS mean, max(salary) AS highest,
       count(*) - count(salary) AS undisclosed
FROM jobs
GROUP BY tag_id;

-- read:   sometimes, ORDER BY job_id DESC LIMIT 5
CREATE MATERIALIZED VIEW jobs_for_me WITH (key = 'account_id') AS
SELECT DISTINCT u.account_id, j.id AS job_id, j.position
FROM subscriptions u
JOIN jobs j ON j.tag_id = u.tag_id
WHERE j.is_remote AND NOT u.muted;

-- read:   sometimes
CREATE MATERIALIZED VIEW badge_page WITH (key = 'badge_id') AS
SELECT b.id AS badge_id, b.label, b.tier, count(w.id) AS holders, min(w.awarded_at) AS first_awarded
FROM badges b
LEFT JOIN awards w ON w.badge_id = b.id
GROUP BY b.id;

-- read:   rarely, ORDER BY id DESC
CREATE MATERIALIZED VIEW badge_latest WITH (key = 'badge_id') AS
SELECT w.badge_id, w.id, w.account_id, a.name
FROM (
    SELECT badge_id, id, account_id,
           row_number() OVER (PARTITION BY badge_id ORDER BY id DESC) AS nth
    FROM awards
) w
JOIN accounts a ON a.id = w.account_id
WHERE w.nth <= 10;

-- read:   rarely, ORDER BY badge_id
CREATE MATERIALIZED VIEW badges_repeated WITH (key = 'account_id') AS
SELECT account_id, badge_id, count(*) AS times, max(awarded_at) - min(awarded_at) AS apart
FROM awards
GROUP BY account_id, badge_id
HAVING count(*) > 1;
