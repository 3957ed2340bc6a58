-- Communities, their meetups and their polls.

-- read:   often
CREATE MATERIALIZED VIEW community_header WITH (key = 'community_id') AS
SELECT c.id AS community_id, c.slug, c.motto, a.name AS founder, c.is_private
FROM communities c
JOIN accounts a ON a.id = c.founder_id;

-- read:   often
CREATE MATERIALIZED VIEW community_size WITH (key = 'community_id') AS
SELECT community_id, count(DISTINCT account_id) AS members, max(since) AS last_joined
FROM memberships
GROUP BY community_id;

-- read:   sometimes, ORDER BY id LIMIT 15
CREATE MATERIALIZED VIEW community_staff WITH (key = 'community_id') AS
SELECT m.community_id, m.id, m.account_id, a.name, m.role
FROM memberships m
JOIN accounts a ON a.id = m.account_id
WHERE m.role = 'admin';

-- read:   sometimes, ORDER BY id DESC
CREATE MATERIALIZED VIEW community_newcomers WITH (key = 'community_id') AS
SELECT c.id AS community_id, m.id, m.account_id
FROM communities c
CROSS JOIN LATERAL (
    SELECT id, account_id
    FROM memberships
    WHERE community_id = c.id
    ORDER BY id DESC
    LIMIT 8
) m;

-- read:   often, ORDER BY id DESC LIMIT 20
CREATE MATERIALIZED VIEW community_stories WITH (key = 'community_id') AS
SELECT x.community_id, x.id, x.story_id, s.title, a.name AS poster
FROM crossposts x
JOIN stories s ON s.id = x.story_id
JOIN accounts a ON a.id = x.poster_id;

-- read:   often, ORDER BY votes DESC, story_id LIMIT 10
CREATE MATERIALIZED VIEW community_top WITH (key = 'community_id') AS
SELECT DISTINCT x.community_id, x.story_id, v.title, v.votes
FROM crossposts x
JOIN story_votes v ON v.id = x.story_id;

-- read:   sometimes, ORDER BY id LIMIT 5
CREATE MATERIALIZED VIEW community_pinned WITH (key = 'community_id') AS
SELECT x.community_id, x.id, x.story_id, s.title
FROM crossposts x
JOIN stories s ON s.id = x.story_id
WHERE x.pinned;

-- read:   rarely
CREATE MATERIALIZED VIEW community_countries WITH (key = 'community_id') AS
SELECT m.community_id, p.country, count(*) AS members
FROM memberships m
JOIN profiles p ON p.id = m.account_id
GROUP BY m.community_id, p.country;

-- read:   rarely
CREATE MATERIALIZED VIEW community_growth WITH (key = 'community_id') AS
SELECT community_id, date_trunc('quarter', since)::date AS quarter, count(*) AS joined
FROM memberships
GROUP BY 1, 2;

-- read:   sometimes
CREATE MATERIALIZED VIEW community_online WITH (key = 'community_id') AS
SELECT m.community_id, count(*) AS online
FROM memberships m
WHERE EXISTS (SELECT 1 FROM logins l WHERE l.account_id = m.account_id AND l.expires_at > now())
GROUP BY m.community_id;

-- read:   rarely, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW community_outsiders WITH (key = 'community_id') AS
SELECT x.community_id, x.id, x.poster_id
FROM crossposts x
WHERE NOT EXISTS (
    SELECT 1
    FROM memberships m
    WHERE m.account_id = x.poster_id AND m.community_id = x.community_id
);

-- read:   sometimes, ORDER BY starts_at, id
CREATE MATERIALIZED VIEW community_meetups WITH (key = 'community_id') AS
SELECT community_id, id, city, starts_at
FROM meetups
WHERE starts_at > now();

-- read:   often, ORDER BY id LIMIT 20
CREATE MATERIALIZED VIEW my_communities WITH (key = 'account_id') AS
SELECT m.account_id, m.id, c.slug, c.motto, m.role
FROM memberships m
JOIN communities c ON c.id = m.community_id;

-- read:   often
CREATE MATERIALIZED VIEW my_powers WITH (key = 'account_id') AS
SELECT p.id AS account_id,
       p.is_moderator OR coalesce(bool_or(m.role = 'admin'), false) AS can_moderate
FROM profiles p
LEFT JOIN memberships m ON m.account_id = p.id
GROUP BY p.id;

-- read:   sometimes
CREATE MATERIALIZED VIEW meetup_page WITH (key = 'meetup_id') AS
SELECT e.id AS meetup_id, e.city, c.slug, a.name AS host, e.starts_at AT TIME ZONE 'UTC' AS starts
FROM meetups e
JOIN communities c ON c.id = e.community_id
JOIN accounts a ON a.id = e.host_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW meetup_seats WITH (key = 'meetup_id') AS
SELECT e.id AS meetup_id, greatest(e.seats - coalesce(sum(1 + r.guests), 0), 0) AS free
FROM meetups e
LEFT JOIN rsvps r ON r.meetup_id = e.id AND r.answer = 'yes'
GROUP BY e.id;

-- read:   rarely, ORDER BY id LIMIT 30
CREATE MATERIALIZED VIEW meetup_guests WITH (key = 'meetup_id') AS
SELECT r.meetup_id, r.id, r.account_id, a.name, r.answer
FROM rsvps r
JOIN accounts a ON a.id = r.account_id
WHERE r.answer <> 'no';

-- read:   rarely, ORDER BY place LIMIT 10
CREATE MATERIALIZED VIEW meetup_waiting_list WITH (key = 'meetup_id') AS
SELECT q.meetup_id, q.account_id, q.place
FROM (
    SELECT meetup_id, account_id, row_number() OVER (PARTITION BY meetup_id ORDER BY id) AS place
    FROM rsvps
    WHERE answer = 'yes'
) q
JOIN meetups e ON e.id = q.meetup_id
WHERE q.place > e.seats;

-- read:   sometimes
CREATE MATERIALIZED VIEW my_agenda WITH (key = 'account_id') AS
SELECT r.account_id, e.id AS meetup_id, e.city, e.starts_at
FROM rsvps r
JOIN meetups e ON e.id = r.meetup_id
WHERE r.answer IN ('yes', 'maybe')
UNION
SELECT host_id, id, city, starts_at
FROM meetups;

-- read:   often, ORDER BY choice
CREATE MATERIALIZED VIEW poll_results WITH (key = 'poll_id') AS
SELECT poll_id, choice, count(*) AS total
FROM ballots
GROUP BY poll_id, choice;

-- read:   sometimes, ORDER BY choice
CREATE MATERIALIZED VIEW poll_shares WITH (key = 'poll_id') AS
SELECT poll_id, choice, round(100 * total / sum(total) OVER (PARTITION BY poll_id)) AS percent
FROM poll_results;

-- read:   rarely, ORDER BY choice
CREATE MATERIALIZED VIEW poll_leaders WITH (key = 'poll_id') AS
SELECT r.poll_id, r.choice, r.total
FROM poll_results r
WHERE r.total = (SELECT max(o.total) FROM poll_results o WHERE o.poll_id = r.poll_id);

-- read:   rarely
CREATE MATERIALIZED VIEW poll_by_seniority WITH (key = 'poll_id') AS
SELECT b.poll_id, p.reputation >= 2500 AS is_senior, round(avg(b.choice), 2) AS mean_choice
FROM ballots b
JOIN profiles p ON p.id = b.account_id
GROUP BY 1, 2;

-- read:   often, ORDER BY poll_id
CREATE MATERIALIZED VIEW story_poll WITH (key = 'story_id') AS
SELECT p.story_id, p.id AS poll_id, p.question, count(b.id) AS turnout
FROM polls p
LEFT JOIN ballots b ON b.poll_id = p.id
WHERE p.closes_at > now()
GROUP BY p.id;

-- read:   rarely, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW my_ballots WITH (key = 'account_id') AS
SELECT b.account_id, b.id, p.question, b.choice
FROM ballots b
JOIN polls p ON p.id = b.poll_id;
