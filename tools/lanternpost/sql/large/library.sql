-- Bookmarks and collections.

-- read:   often, ORDER BY id DESC LIMIT 20
CREATE MATERIALIZED VIEW saved_stories WITH (key = 'account_id') AS
SELECT b.account_id, b.id, b.story_id, s.title, b.folder, b.note
FROM bookmarks b
JOIN stories s ON s.id = b.story_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW saved_folders WITH (key = 'account_id') AS
SELECT account_id, folder, count(*) AS items, count(note) AS annotated
FROM bookmarks
GROUP BY account_id, folder;

-- read:   often
CREATE MATERIALIZED VIEW saved_ids WITH (key = 'account_id') AS
SELECT account_id, array_agg(story_id ORDER BY story_id) AS story_ids
FROM bookmarks
WHERE folder = 'later'
GROUP BY account_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW saved_reading_time WITH (key = 'account_id') AS
SELECT b.account_id, sum(d.word_count) / 230 * interval '1 minute' AS backlog
FROM bookmarks b
JOIN story_details d ON d.id = b.story_id
WHERE b.folder = 'later'
GROUP BY b.account_id;

-- read:   sometimes, ORDER BY id LIMIT 10
CREATE MATERIALIZED VIEW saved_unread WITH (key = 'account_id') AS
SELECT b.account_id, b.id, b.story_id
FROM bookmarks b
LEFT JOIN read_markers m ON m.account_id = b.account_id AND m.story_id = b.story_id
WHERE m.story_id IS NULL;

-- read:   sometimes, ORDER BY votes DESC, id LIMIT 10
CREATE MATERIALIZED VIEW saved_by_votes WITH (key = 'account_id') AS
SELECT b.account_id, b.id, b.story_id, v.title, v.votes
FROM bookmarks b
JOIN story_votes v ON v.id = b.story_id;

-- read:   rarely, ORDER BY id LIMIT 10
CREATE MATERIALIZED VIEW saved_but_gone WITH (key = 'account_id') AS
SELECT account_id, id, story_id
FROM bookmarks
WHERE story_id IN (SELECT id FROM story_details WHERE status = 'removed');

-- read:   rarely, ORDER BY story_id
CREATE MATERIALIZED VIEW saved_twice WITH (key = 'account_id') AS
SELECT account_id, story_id, count(*) AS copies
FROM bookmarks
GROUP BY account_id, story_id
HAVING count(*) > 1;

-- read:   rarely
CREATE MATERIALIZED VIEW saved_folder_covers WITH (key = 'account_id') AS
SELECT account_id, folder, story_id
FROM (
    SELECT account_id, folder, story_id,
           row_number() OVER (PARTITION BY account_id, folder ORDER BY saved_at DESC, id) AS nth
    FROM bookmarks
) numbered
WHERE nth <= 2;

-- read:   rarely
CREATE MATERIALIZED VIEW saved_by_year WITH (key = 'account_id') AS
SELECT account_id, extract(year FROM saved_at)::int AS year, count(*) AS items
FROM bookmarks
GROUP BY 1, 2;

-- read:   rarely, ORDER BY topic_id LIMIT 20
CREATE MATERIALIZED VIEW saved_topics WITH (key = 'account_id') AS
SELECT DISTINCT b.account_id, t.id AS topic_id, t.name AS topic
FROM bookmarks b
JOIN stories s ON s.id = b.story_id
JOIN topics t ON t.id = s.topic_id;

-- read:   often
CREATE MATERIALIZED VIEW collection_header WITH (key = 'collection_id') AS
SELECT c.id AS collection_id, c.heading, c.account_id, a.name, count(p.id) AS items
FROM collections c
JOIN accounts a ON a.id = c.account_id
LEFT JOIN picks p ON p.collection_id = c.id
GROUP BY c.id, a.name;

-- read:   often, ORDER BY slot, id LIMIT 25
CREATE MATERIALIZED VIEW collection_items WITH (key = 'collection_id') AS
SELECT p.collection_id, p.id, p.slot, p.story_id, s.title, a.name AS author
FROM picks p
JOIN stories s ON s.id = p.story_id
JOIN accounts a ON a.id = s.author_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW collection_cover WITH (key = 'collection_id') AS
SELECT c.id AS collection_id, top.story_id
FROM collections c
LEFT JOIN LATERAL (
    SELECT story_id
    FROM picks
    WHERE collection_id = c.id
    ORDER BY slot, id
    LIMIT 1
) top ON true;

-- read:   rarely
CREATE MATERIALIZED VIEW collection_quality WITH (key = 'collection_id') AS
SELECT p.collection_id, sum(v.votes) AS total_votes, round(avg(v.votes), 1) AS mean_votes
FROM picks p
JOIN story_votes v ON v.id = p.story_id
GROUP BY p.collection_id;

-- read:   rarely, ORDER BY uses DESC, tag_id LIMIT 5
CREATE MATERIALIZED VIEW collection_tags WITH (key = 'collection_id') AS
SELECT p.collection_id, g.tag_id, count(*) AS uses
FROM picks p
JOIN taggings g ON g.story_id = p.story_id
GROUP BY p.collection_id, g.tag_id;

-- read:   rarely, ORDER BY shared DESC, other_id LIMIT 5
CREATE MATERIALIZED VIEW collection_neighbours WITH (key = 'collection_id') AS
SELECT a.collection_id, b.collection_id AS other_id, count(*) AS shared
FROM picks a
JOIN picks b ON b.story_id = a.story_id AND b.collection_id <> a.collection_id
GROUP BY 1, 2;

-- read:   rarely
CREATE MATERIALIZED VIEW collection_export WITH (key = 'collection_id') AS
SELECT p.collection_id,
       string_agg(format('%s. %s', p.slot, s.title), E'\n' ORDER BY p.slot, p.id) AS listing
FROM picks p
JOIN stories s ON s.id = p.story_id
GROUP BY p.collection_id;

-- read:   sometimes, ORDER BY id
CREATE MATERIALIZED VIEW my_collections WITH (key = 'account_id') AS
SELECT c.account_id, c.id, c.heading, c.is_public,
       (SELECT max(slot) FROM picks p WHERE p.collection_id = c.id) AS last_slot
FROM collections c;

-- read:   rarely, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW my_featured_stories WITH (key = 'account_id') AS
SELECT s.author_id AS account_id, p.id, p.story_id, c.heading
FROM stories s
JOIN picks p ON p.story_id = s.id
JOIN collections c ON c.id = p.collection_id AND c.is_public;
