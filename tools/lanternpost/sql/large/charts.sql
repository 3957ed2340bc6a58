-- Whole views: the site's rankings, directories and statistics.

-- read:   often, ORDER BY comments DESC, story_id
CREATE MATERIALIZED VIEW most_discussed AS
SELECT d.story_id, s.title, d.comments
FROM (SELECT story_id, comments FROM story_discussion ORDER BY comments DESC, story_id LIMIT 20) d
JOIN stories s ON s.id = d.story_id;

-- read:   sometimes, ORDER BY clicks DESC, story_id
CREATE MATERIALIZED VIEW most_clicked AS
SELECT id AS story_id, clicks
FROM story_stats
ORDER BY clicks DESC, id
LIMIT 20;

-- read:   sometimes, ORDER BY saves DESC, story_id
CREATE MATERIALIZED VIEW most_saved AS
SELECT story_id, count(*) AS saves
FROM bookmarks
GROUP BY story_id
ORDER BY saves DESC, story_id
LIMIT 20;

-- read:   sometimes, ORDER BY hearts DESC, story_id
CREATE MATERIALIZED VIEW most_loved AS
SELECT story_id, count(*) AS hearts
FROM reactions
WHERE emoji = 'heart'
GROUP BY story_id
HAVING count(*) > 1
ORDER BY hearts DESC, story_id
LIMIT 10;

-- read:   rarely, ORDER BY tipped DESC, story_id
CREATE MATERIALIZED VIEW most_tipped AS
SELECT t.story_id, s.title, sum(t.amount) AS tipped
FROM tips t
JOIN stories s ON s.id = t.story_id
GROUP BY t.story_id, s.title
ORDER BY tipped DESC, t.story_id
LIMIT 10;

-- read:   rarely, ORDER BY edits DESC, story_id
CREATE MATERIALIZED VIEW most_edited AS
SELECT story_id, count(*) AS edits, sum(abs(delta)) AS changed
FROM revisions
GROUP BY story_id
ORDER BY edits DESC, story_id
LIMIT 10;

-- read:   often, ORDER BY votes DESC, story_id
CREATE MATERIALIZED VIEW front_page_second AS
SELECT id AS story_id, title, votes
FROM story_votes
ORDER BY votes DESC, id
LIMIT 25 OFFSET 25;

-- read:   sometimes, ORDER BY posts DESC, tag_id LIMIT 10
CREATE MATERIALIZED VIEW front_page_tags AS
SELECT g.tag_id, count(*) AS posts
FROM front_page f
JOIN taggings g ON g.story_id = f.id
GROUP BY g.tag_id;

-- read:   often, ORDER BY story_id DESC
CREATE MATERIALIZED VIEW newest_questions AS
SELECT s.id AS story_id, s.title
FROM stories s
JOIN story_details d ON d.id = s.id
WHERE d.kind = 'ask' AND d.status = 'live'
ORDER BY s.id DESC
LIMIT 20;

-- read:   often, ORDER BY comment_id DESC
CREATE MATERIALIZED VIEW newest_comments AS
SELECT id AS comment_id, story_id, body
FROM comments
ORDER BY id DESC
LIMIT 20;

-- read:   rarely, ORDER BY joined_at DESC, account_id
CREATE MATERIALIZED VIEW newest_members AS
SELECT p.id AS account_id, a.name, p.joined_at
FROM (SELECT id, joined_at FROM profiles ORDER BY joined_at DESC, id LIMIT 15) p
JOIN accounts a ON a.id = p.id;

-- read:   rarely
CREATE MATERIALIZED VIEW newest_by_language AS
SELECT DISTINCT ON (language) language, id AS story_id, posted_at
FROM story_details
ORDER BY language, posted_at DESC, id;

-- read:   sometimes, ORDER BY score DESC, comment_id
CREATE MATERIALIZED VIEW best_comments AS
SELECT comment_id, score
FROM comment_score
WHERE raters >= 2
ORDER BY score DESC, comment_id
LIMIT 20;

-- read:   rarely, ORDER BY word_count DESC, story_id
CREATE MATERIALIZED VIEW long_reads AS
SELECT id AS story_id, word_count
FROM story_details
WHERE language = 'en' AND kind <> 'video'
ORDER BY word_count DESC, id
LIMIT 10;

-- read:   sometimes, ORDER BY reputation DESC, account_id
CREATE MATERIALIZED VIEW leaders_by_reputation AS
SELECT id AS account_id, reputation, country
FROM profiles
ORDER BY reputation DESC, id
LIMIT 25;

-- read:   rarely
CREATE MATERIALIZED VIEW leaders_by_country AS
SELECT country, id AS account_id, place
FROM (
    SELECT country, id,
           row_number() OVER (PARTITION BY country ORDER BY reputation DESC, id) AS place
    FROM profiles
) ranked
WHERE place <= 3;

-- read:   rarely, ORDER BY followers DESC, account_id
CREATE MATERIALIZED VIEW leaders_by_followers AS
SELECT followee_id AS account_id, followers
FROM account_followers
ORDER BY followers DESC, followee_id
LIMIT 20;

-- read:   rarely, ORDER BY worth DESC, account_id
CREATE MATERIALIZED VIEW leaders_by_badges AS
SELECT account_id, worth, gold
FROM profile_medals
ORDER BY worth DESC, account_id
LIMIT 10;

-- read:   rarely, ORDER BY invited DESC, inviter_id
CREATE MATERIALIZED VIEW leaders_by_invitations AS
SELECT inviter_id, count(*) AS invited
FROM profiles
WHERE inviter_id IS NOT NULL
GROUP BY inviter_id
ORDER BY invited DESC, inviter_id
LIMIT 10;

-- read:   rarely, ORDER BY balance DESC, account_id
CREATE MATERIALIZED VIEW richest_wallets AS
SELECT id AS account_id, balance
FROM wallets
WHERE balance > 1000
ORDER BY balance DESC, id
LIMIT 10;

-- Tips only move money.
-- read:   sometimes
-- rows:   1
-- check:  created = 0
CREATE MATERIALIZED VIEW money_supply AS
SELECT sum(balance) - 1000 * count(*) AS created
FROM wallets;

-- read:   often, ORDER BY uses DESC, tag_id
CREATE MATERIALIZED VIEW tag_cloud AS
SELECT t.id AS tag_id, t.label, u.uses
FROM (SELECT tag_id, count(*) AS uses FROM taggings GROUP BY tag_id) u
JOIN tags t ON t.id = u.tag_id
ORDER BY u.uses DESC, t.id
LIMIT 30;

-- read:   rarely
CREATE MATERIALIZED VIEW tag_categories AS
SELECT category, count(*) AS total, min(label) AS first_label
FROM tags
GROUP BY category;

-- read:   rarely, ORDER BY tag_id LIMIT 20
CREATE MATERIALIZED VIEW tag_supply_and_demand AS
SELECT coalesce(j.tag_id, u.tag_id) AS tag_id, j.openings, u.listeners
FROM (SELECT tag_id, count(*) AS openings FROM jobs GROUP BY tag_id) j
FULL JOIN (
    SELECT tag_id, count(*) AS listeners
    FROM subscriptions
    GROUP BY tag_id
) u ON u.tag_id = j.tag_id;

-- read:   sometimes, ORDER BY posts DESC, topic_id LIMIT 25
CREATE MATERIALIZED VIEW topic_directory AS
SELECT t.id AS topic_id, t.name AS topic, n.posts
FROM topics t
JOIN (SELECT topic_id, count(*) AS posts FROM stories GROUP BY topic_id) n ON n.topic_id = t.id;

-- read:   sometimes, ORDER BY members DESC, community_id LIMIT 20
CREATE MATERIALIZED VIEW community_directory AS
SELECT c.id AS community_id, c.slug,
       (SELECT count(*) FROM memberships m WHERE m.community_id = c.id) AS members
FROM communities c
WHERE NOT c.is_private;

-- read:   rarely, ORDER BY links DESC, domain_id
CREATE MATERIALIZED VIEW domain_chart AS
SELECT domain_id, count(*) AS links
FROM story_details
WHERE domain_id IS NOT NULL
GROUP BY domain_id
ORDER BY links DESC, domain_id
LIMIT 20;

-- read:   rarely, ORDER BY id LIMIT 20
CREATE MATERIALIZED VIEW distrusted_domains AS
SELECT id, host
FROM domains
WHERE trust < (SELECT avg(trust) / 3 FROM domains);

-- read:   rarely, ORDER BY badge_id LIMIT 20
CREATE MATERIALIZED VIEW badge_rarity AS
SELECT badge_id, holders, dense_rank() OVER (ORDER BY holders) AS rarity
FROM (SELECT badge_id, count(*) AS holders FROM awards GROUP BY badge_id) counted;

-- read:   sometimes, ORDER BY closes_at, id
CREATE MATERIALIZED VIEW open_polls AS
SELECT id, question, closes_at
FROM polls
WHERE closes_at > now()
ORDER BY closes_at, id
LIMIT 10;

-- read:   rarely
CREATE MATERIALIZED VIEW meetups_by_city AS
SELECT city, count(*) AS planned, sum(seats) AS seats, min(starts_at) AS next_at
FROM meetups
WHERE starts_at > now()
GROUP BY city;

-- read:   sometimes, ORDER BY id DESC
CREATE MATERIALIZED VIEW job_board AS
SELECT j.id, j.position, j.salary, t.label
FROM jobs j
JOIN tags t ON t.id = j.tag_id
ORDER BY j.id DESC
LIMIT 20;

-- read:   rarely
CREATE MATERIALIZED VIEW salary_bands AS
SELECT floor(salary / 50000) * 50000 AS band, is_remote, count(*) AS openings
FROM jobs
GROUP BY 1, 2;

-- read:   sometimes, ORDER BY open_flags DESC, story_id
CREATE MATERIALIZED VIEW moderation_queue AS
SELECT story_id, open_flags
FROM story_flags
ORDER BY open_flags DESC, story_id
LIMIT 20;

-- read:   rarely, ORDER BY id DESC
CREATE MATERIALIZED VIEW moderation_log AS
SELECT r.id, r.action, r.story_id, s.title
FROM (SELECT id, action, story_id FROM rulings ORDER BY id DESC LIMIT 25) r
JOIN stories s ON s.id = r.story_id;

-- read:   rarely
CREATE MATERIALIZED VIEW flag_outcomes AS
SELECT reason, state, count(*) AS total
FROM flags
GROUP BY reason, state;

-- read:   sometimes
-- rows:   1
CREATE MATERIALIZED VIEW site_totals AS
SELECT (SELECT count(*) FROM stories) AS posts, (SELECT count(*) FROM comments) AS remarks,
       (SELECT count(*) FROM votes) AS cast_votes;

-- read:   rarely
CREATE MATERIALIZED VIEW site_posts_by_month AS
SELECT date_trunc('month', posted_at)::date AS month, count(*) AS posts,
       round(avg(word_count)) AS mean_words
FROM story_details
GROUP BY 1;

-- read:   rarely
CREATE MATERIALIZED VIEW site_themes AS
SELECT settings ->> 'theme' AS theme, count(*) AS people
FROM profiles
GROUP BY 1;

-- read:   rarely
CREATE MATERIALIZED VIEW site_devices AS
SELECT device, extract(isodow FROM seen_at)::int AS weekday, count(*) AS visits
FROM logins
GROUP BY 1, 2;

-- read:   rarely
CREATE MATERIALIZED VIEW site_emoji AS
SELECT emoji, count(*) AS uses
FROM reactions
GROUP BY emoji;
