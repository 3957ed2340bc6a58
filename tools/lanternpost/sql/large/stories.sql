-- What a story's page shows around the story.

-- read:   constantly
CREATE MATERIALIZED VIEW story_header WITH (key = 'story_id') AS
SELECT s.id AS story_id, s.title, a.name AS author, d.kind, d.posted_at, o.host
FROM stories s
JOIN accounts a ON a.id = s.author_id
JOIN story_details d ON d.id = s.id
LEFT JOIN domains o ON o.id = d.domain_id
WHERE d.status <> 'removed';

-- read:   constantly, ORDER BY tag_id
CREATE MATERIALIZED VIEW story_tags WITH (key = 'story_id') AS
SELECT DISTINCT g.story_id, t.id AS tag_id, t.label
FROM taggings g
JOIN tags t ON t.id = g.tag_id;

-- read:   often
CREATE MATERIALIZED VIEW story_tag_line WITH (key = 'story_id') AS
SELECT story_id, string_agg(label, ', ' ORDER BY label) AS labels
FROM story_tags
GROUP BY story_id;

-- read:   constantly
CREATE MATERIALIZED VIEW story_reactions WITH (key = 'story_id') AS
SELECT story_id, emoji, count(*) AS total
FROM reactions
GROUP BY story_id, emoji;

-- read:   sometimes
CREATE MATERIALIZED VIEW story_top_reaction WITH (key = 'story_id') AS
SELECT DISTINCT ON (story_id) story_id, emoji, total
FROM story_reactions
ORDER BY story_id, total DESC, emoji;

-- read:   sometimes, ORDER BY id DESC LIMIT 8
CREATE MATERIALIZED VIEW story_recent_reactors WITH (key = 'story_id') AS
SELECT r.story_id, r.id, r.account_id, a.name, r.emoji
FROM reactions r
JOIN accounts a ON a.id = r.account_id;

-- read:   often
CREATE MATERIALIZED VIEW story_saves WITH (key = 'story_id') AS
SELECT story_id, count(DISTINCT account_id) AS savers, max(saved_at) AS last_saved
FROM bookmarks
GROUP BY story_id;

-- read:   often
CREATE MATERIALIZED VIEW story_reach WITH (key = 'story_id') AS
SELECT id AS story_id, impressions, clicks, round(100.0 * clicks / impressions, 2) AS click_rate
FROM story_stats;

-- read:   constantly
CREATE MATERIALIZED VIEW story_card WITH (key = 'story_id') AS
SELECT v.id AS story_id, v.title, v.votes, d.kind, ceil(d.word_count / 230.0) AS minutes, t.clicks
FROM story_votes v
JOIN story_details d ON d.id = v.id
JOIN story_stats t ON t.id = v.id;

-- read:   often
CREATE MATERIALIZED VIEW story_byline WITH (key = 'story_id') AS
SELECT s.id AS story_id, a.name AS author, p.reputation, p.is_moderator, left(p.bio, 20) AS blurb
FROM stories s
JOIN accounts a ON a.id = s.author_id
JOIN profiles p ON p.id = a.id;

-- read:   sometimes, ORDER BY account_id LIMIT 20
CREATE MATERIALIZED VIEW story_voters WITH (key = 'story_id') AS
SELECT v.story_id, v.account_id, a.name
FROM votes v
JOIN accounts a ON a.id = v.account_id;

-- read:   rarely
CREATE MATERIALIZED VIEW story_votes_by_country WITH (key = 'story_id') AS
SELECT v.story_id, p.country, count(*) AS voters
FROM votes v
JOIN profiles p ON p.id = v.account_id
GROUP BY v.story_id, p.country;

-- read:   sometimes
CREATE MATERIALIZED VIEW story_weighted_score WITH (key = 'story_id') AS
SELECT v.story_id, sum(1 + p.reputation / 1000) AS score
FROM votes v
JOIN profiles p ON p.id = v.account_id
GROUP BY v.story_id;

-- read:   rarely
CREATE MATERIALIZED VIEW story_staff_votes WITH (key = 'story_id') AS
SELECT v.story_id, count(*) AS endorsements
FROM votes v
WHERE EXISTS (SELECT 1 FROM profiles p WHERE p.id = v.account_id AND p.is_moderator)
GROUP BY v.story_id;

-- read:   sometimes, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW story_history WITH (key = 'story_id') AS
SELECT r.story_id, r.id, a.name AS editor, r.summary, r.edited_at
FROM revisions r
JOIN accounts a ON a.id = r.editor_id;

-- read:   often
CREATE MATERIALIZED VIEW story_last_edit WITH (key = 'story_id') AS
SELECT DISTINCT ON (story_id) story_id, editor_id, edited_at
FROM revisions
ORDER BY story_id, edited_at DESC, id;

-- read:   rarely
CREATE MATERIALIZED VIEW story_churn WITH (key = 'story_id') AS
SELECT story_id, sum(delta) FILTER (WHERE delta > 0) AS added,
       -sum(delta) FILTER (WHERE delta < 0) AS cut, count(DISTINCT editor_id) AS editors
FROM revisions
GROUP BY story_id;

-- read:   often, ORDER BY other_id DESC LIMIT 5
CREATE MATERIALIZED VIEW story_more_by_author WITH (key = 'story_id') AS
SELECT s.id AS story_id, o.id AS other_id, o.title AS other_title
FROM stories s
JOIN stories o ON o.author_id = s.author_id AND o.id <> s.id;

-- read:   sometimes
CREATE MATERIALIZED VIEW story_communities WITH (key = 'story_id') AS
SELECT x.story_id, c.slug, bool_or(x.pinned) AS pinned
FROM crossposts x
JOIN communities c ON c.id = x.community_id
WHERE NOT c.is_private
GROUP BY x.story_id, c.slug;

-- read:   sometimes, ORDER BY collection_id LIMIT 10
CREATE MATERIALIZED VIEW story_collections WITH (key = 'story_id') AS
SELECT DISTINCT p.story_id, c.id AS collection_id, c.heading
FROM picks p
JOIN collections c ON c.id = p.collection_id
WHERE c.is_public;

-- read:   often
CREATE MATERIALIZED VIEW story_engagement WITH (key = 'story_id') AS
SELECT s.id AS story_id, (SELECT count(*) FROM reactions r WHERE r.story_id = s.id) AS reacted,
       (SELECT count(*) FROM bookmarks b WHERE b.story_id = s.id) AS saved,
       (SELECT count(*) FROM crossposts x WHERE x.story_id = s.id) AS shared
FROM stories s;

-- read:   rarely
CREATE MATERIALIZED VIEW story_audience WITH (key = 'story_id') AS
SELECT story_id, count(*) AS people
FROM (
    SELECT story_id, account_id
    FROM votes
    UNION
    SELECT story_id, author_id
    FROM comments
) involved
GROUP BY story_id;

-- read:   rarely, ORDER BY account_id LIMIT 20
CREATE MATERIALIZED VIEW story_fans WITH (key = 'story_id') AS
SELECT story_id, account_id
FROM votes
INTERSECT
SELECT story_id, author_id
FROM comments;

-- read:   sometimes
CREATE MATERIALIZED VIEW story_preview WITH (key = 'story_id') AS
SELECT s.id AS story_id,
       jsonb_build_object('title', s.title, 'lang', d.language, 'type', d.kind) AS card,
       '/s/' || s.id || '/' || replace(s.title, ' ', '-') AS path
FROM stories s
JOIN story_details d ON d.id = s.id;

-- read:   sometimes
CREATE MATERIALIZED VIEW story_controversy WITH (key = 'story_id') AS
SELECT id AS story_id, votes, comments,
       CASE WHEN comments > 2 * votes THEN 'heated' WHEN comments = 0 THEN 'quiet' ELSE 'calm' END
         AS mood
FROM story_page;

-- read:   rarely, ORDER BY id DESC LIMIT 5
CREATE MATERIALIZED VIEW story_notes WITH (key = 'story_id') AS
SELECT story_id, id, note
FROM bookmarks
WHERE note IS NOT NULL AND folder <> 'archive';

-- read:   rarely, ORDER BY happened_at DESC, what, id LIMIT 15
CREATE MATERIALIZED VIEW story_timeline WITH (key = 'story_id') AS
SELECT story_id, id, 'edited' AS what, edited_at AS happened_at
FROM revisions
UNION ALL
SELECT story_id, id, action, ruled_at
FROM rulings
UNION ALL
SELECT story_id, id, 'flagged', raised_at
FROM flags;

-- read:   sometimes
CREATE MATERIALIZED VIEW story_next_in_topic WITH (key = 'story_id') AS
SELECT s.id AS story_id, t.name AS topic, t.id AS topic_id, newest.id AS next_id
FROM stories s
JOIN topics t ON t.id = s.topic_id
CROSS JOIN LATERAL (SELECT id FROM stories WHERE topic_id = t.id ORDER BY id DESC LIMIT 1) newest;

-- read:   sometimes
CREATE MATERIALIZED VIEW story_categories WITH (key = 'story_id') AS
SELECT g.story_id, t.category, count(DISTINCT t.id) AS tagged
FROM taggings g
JOIN tags t ON t.id = g.tag_id
GROUP BY g.story_id, t.category;

-- read:   rarely, ORDER BY uses DESC, word LIMIT 8
CREATE MATERIALIZED VIEW story_word_cloud WITH (key = 'story_id') AS
SELECT r.story_id, word, count(*) AS uses
FROM revisions r
CROSS JOIN LATERAL unnest(string_to_array(r.summary, ' ')) AS word
WHERE word !~ '^[0-9]'
GROUP BY r.story_id, word;
