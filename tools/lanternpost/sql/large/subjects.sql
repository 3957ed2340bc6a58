-- Tags, topics and domains. A popular one draws on thousands of rows.

-- read:   often
CREATE MATERIALIZED VIEW tag_header WITH (key = 'tag_id') AS
SELECT t.id AS tag_id, t.label, t.category, count(g.id) AS uses
FROM tags t
LEFT JOIN taggings g ON g.tag_id = t.id
GROUP BY t.id;

-- read:   often, ORDER BY id DESC
CREATE MATERIALIZED VIEW tag_newest WITH (key = 'tag_id') AS
SELECT t.id AS tag_id, g.id, g.story_id, s.title
FROM tags t
CROSS JOIN LATERAL (
    SELECT id, story_id
    FROM taggings
    WHERE tag_id = t.id
    ORDER BY id DESC
    LIMIT 20
) g
JOIN stories s ON s.id = g.story_id;

-- read:   rarely, ORDER BY word_count DESC, id LIMIT 10
CREATE MATERIALIZED VIEW tag_longest_reads WITH (key = 'tag_id') AS
SELECT g.tag_id, g.id, g.story_id, d.word_count
FROM taggings g
JOIN story_details d ON d.id = g.story_id
WHERE d.word_count > 5000;

-- read:   often
CREATE MATERIALIZED VIEW tag_subscribers WITH (key = 'tag_id') AS
SELECT tag_id, count(*) FILTER (WHERE NOT muted) AS listening,
       count(*) FILTER (WHERE muted) AS muting
FROM subscriptions
GROUP BY tag_id;

-- read:   rarely, ORDER BY added DESC, tagger_id LIMIT 10
CREATE MATERIALIZED VIEW tag_curators WITH (key = 'tag_id') AS
SELECT tag_id, tagger_id, count(*) AS added
FROM taggings
GROUP BY tag_id, tagger_id
HAVING count(*) >= 2;

-- read:   rarely, ORDER BY reputation DESC, account_id LIMIT 10
CREATE MATERIALIZED VIEW tag_experts WITH (key = 'tag_id') AS
SELECT DISTINCT u.tag_id, u.account_id, p.reputation
FROM subscriptions u
JOIN profiles p ON p.id = u.account_id
WHERE NOT u.muted;

-- read:   sometimes, ORDER BY together DESC, other_id LIMIT 8
CREATE MATERIALIZED VIEW tag_related WITH (key = 'tag_id') AS
SELECT a.tag_id, b.tag_id AS other_id, count(*) AS together
FROM taggings a
JOIN taggings b ON b.story_id = a.story_id AND b.tag_id <> a.tag_id
GROUP BY a.tag_id, b.tag_id;

-- read:   rarely
CREATE MATERIALIZED VIEW tag_kinds WITH (key = 'tag_id') AS
SELECT g.tag_id, d.kind, count(*) AS posts
FROM taggings g
JOIN story_details d ON d.id = g.story_id
GROUP BY g.tag_id, d.kind;

-- read:   rarely, ORDER BY other_id LIMIT 10
CREATE MATERIALIZED VIEW tag_siblings WITH (key = 'tag_id') AS
SELECT t.id AS tag_id, o.id AS other_id, o.label
FROM tags t
JOIN tags o ON o.category = t.category AND o.id <> t.id;

-- read:   rarely, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW my_taggings WITH (key = 'tagger_id') AS
SELECT g.tagger_id, g.id, t.label, g.story_id, s.title
FROM taggings g
JOIN tags t ON t.id = g.tag_id
JOIN stories s ON s.id = g.story_id;

-- read:   often
CREATE MATERIALIZED VIEW topic_header WITH (key = 'topic_id') AS
SELECT t.id AS topic_id, t.name AS topic, count(s.id) AS posts,
       count(DISTINCT s.author_id) AS writers
FROM topics t
LEFT JOIN stories s ON s.topic_id = t.id
GROUP BY t.id;

-- read:   often, ORDER BY votes DESC, story_id
CREATE MATERIALIZED VIEW topic_best WITH (key = 'topic_id') AS
SELECT topic_id, id AS story_id, title, votes
FROM (
    SELECT topic_id, id, title, votes,
           row_number() OVER (PARTITION BY topic_id ORDER BY votes DESC, id) AS place
    FROM story_votes
) ranked
WHERE place <= 15;

-- read:   sometimes, ORDER BY comments DESC, story_id LIMIT 10
CREATE MATERIALIZED VIEW topic_most_discussed WITH (key = 'topic_id') AS
SELECT s.topic_id, s.id AS story_id, s.title, d.comments
FROM stories s
JOIN story_discussion d ON d.story_id = s.id
WHERE d.comments >= 10;

-- read:   sometimes, ORDER BY clicks DESC, story_id LIMIT 10
CREATE MATERIALIZED VIEW topic_most_clicked WITH (key = 'topic_id') AS
SELECT s.topic_id, s.id AS story_id, t.clicks
FROM stories s
JOIN story_stats t ON t.id = s.id;

-- read:   sometimes, ORDER BY story_id DESC LIMIT 10
CREATE MATERIALIZED VIEW topic_open_questions WITH (key = 'topic_id') AS
SELECT s.topic_id, s.id AS story_id, s.title
FROM stories s
JOIN story_details d ON d.id = s.id
WHERE d.kind = 'ask' AND NOT EXISTS (SELECT 1 FROM comments c WHERE c.story_id = s.id);

-- read:   sometimes, ORDER BY comment_id DESC
CREATE MATERIALIZED VIEW topic_latest_comments WITH (key = 'topic_id') AS
SELECT topic_id, comment_id, story_id
FROM (
    SELECT s.topic_id, c.id AS comment_id, c.story_id,
           row_number() OVER (PARTITION BY s.topic_id ORDER BY c.id DESC) AS nth
    FROM stories s
    JOIN comments c ON c.story_id = s.id
) numbered
WHERE nth <= 10;

-- read:   sometimes
CREATE MATERIALIZED VIEW topic_vote_total WITH (key = 'topic_id') AS
SELECT s.topic_id, count(*) AS cast_votes
FROM stories s
JOIN votes v ON v.story_id = s.id
GROUP BY s.topic_id;

-- read:   rarely
CREATE MATERIALIZED VIEW topic_archive WITH (key = 'topic_id') AS
SELECT s.topic_id, to_char(d.posted_at, 'YYYY-MM') AS month, count(*) AS posts
FROM stories s
JOIN story_details d ON d.id = s.id
WHERE d.status = 'live'
GROUP BY 1, 2;

-- read:   rarely
CREATE MATERIALIZED VIEW topic_mood WITH (key = 'topic_id') AS
SELECT s.topic_id,
       count(*) FILTER (WHERE r.emoji IN ('heart', 'party'))
         - count(*) FILTER (WHERE r.emoji = 'sad') AS cheer
FROM stories s
JOIN reactions r ON r.story_id = s.id
GROUP BY s.topic_id;

-- read:   rarely, ORDER BY story_id DESC LIMIT 10
CREATE MATERIALIZED VIEW topic_untagged WITH (key = 'topic_id') AS
SELECT s.topic_id, s.id AS story_id, s.title
FROM stories s
LEFT JOIN taggings g ON g.story_id = s.id
WHERE g.id IS NULL;

-- read:   rarely, ORDER BY links DESC, domain_id LIMIT 5
CREATE MATERIALIZED VIEW topic_sources WITH (key = 'topic_id') AS
SELECT s.topic_id, d.domain_id, count(*) AS links
FROM stories s
JOIN story_details d ON d.id = s.id
WHERE d.domain_id IS NOT NULL
GROUP BY s.topic_id, d.domain_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW domain_header WITH (key = 'domain_id') AS
SELECT o.id AS domain_id, o.host, o.trust, count(d.id) AS links, max(d.posted_at) AS last_posted
FROM domains o
LEFT JOIN story_details d ON d.domain_id = o.id
GROUP BY o.id;

-- read:   sometimes, ORDER BY posted_at DESC, story_id LIMIT 15
CREATE MATERIALIZED VIEW domain_stories WITH (key = 'domain_id') AS
SELECT d.domain_id, d.id AS story_id, s.title, d.posted_at
FROM story_details d
JOIN stories s ON s.id = d.id
WHERE d.status IN ('live', 'locked');

-- read:   rarely
CREATE MATERIALIZED VIEW domain_traffic WITH (key = 'domain_id') AS
SELECT d.domain_id, sum(t.clicks) AS clicks,
       round(sum(t.clicks)::numeric / sum(t.impressions), 4) AS rate
FROM story_details d
JOIN story_stats t ON t.id = d.id
GROUP BY d.domain_id;

-- read:   rarely, ORDER BY links DESC, author_id LIMIT 5
CREATE MATERIALIZED VIEW domain_promoters WITH (key = 'domain_id') AS
SELECT d.domain_id, s.author_id, count(*) AS links
FROM story_details d
JOIN stories s ON s.id = d.id
GROUP BY d.domain_id, s.author_id
HAVING count(*) > 1;

-- read:   rarely
CREATE MATERIALIZED VIEW domain_removals WITH (key = 'domain_id') AS
SELECT domain_id, 100 * count(*) FILTER (WHERE status = 'removed') / count(*) AS percent_removed
FROM story_details
GROUP BY domain_id;
