-- Threads, and the ratings of comments.

-- read:   constantly
CREATE MATERIALIZED VIEW comment_score WITH (key = 'comment_id') AS
SELECT comment_id, sum(points) AS score, count(*) AS raters
FROM ratings
GROUP BY comment_id;

-- read:   often
CREATE MATERIALIZED VIEW comment_permalink WITH (key = 'comment_id') AS
SELECT c.id AS comment_id, c.body, a.name AS commenter, c.story_id, s.title, c.created_at
FROM comments c
JOIN accounts a ON a.id = c.author_id
JOIN stories s ON s.id = c.story_id;

-- read:   often, ORDER BY comment_id LIMIT 20
CREATE MATERIALIZED VIEW comment_replies WITH (key = 'parent_id') AS
SELECT c.parent_id, c.id AS comment_id, a.name AS commenter, c.body
FROM comments c
JOIN accounts a ON a.id = c.author_id;

-- read:   often
CREATE MATERIALIZED VIEW comment_reply_count WITH (key = 'comment_id') AS
SELECT c.id AS comment_id, count(r.id) AS replies
FROM comments c
LEFT JOIN comments r ON r.parent_id = c.id
GROUP BY c.id;

-- read:   rarely
CREATE MATERIALIZED VIEW comment_grandchildren WITH (key = 'comment_id') AS
SELECT child.parent_id AS comment_id, count(*) AS descendants
FROM comments child
JOIN comments grandchild ON grandchild.parent_id = child.id
GROUP BY child.parent_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW comment_split WITH (key = 'comment_id') AS
SELECT comment_id, count(*) FILTER (WHERE points > 0) AS ups,
       count(*) FILTER (WHERE points < 0) AS downs
FROM ratings
GROUP BY comment_id;

-- read:   rarely, ORDER BY id DESC LIMIT 20
CREATE MATERIALIZED VIEW comment_raters WITH (key = 'comment_id') AS
SELECT r.comment_id, r.id, r.account_id, a.name, r.points
FROM ratings r
JOIN accounts a ON a.id = r.account_id;

-- read:   rarely
CREATE MATERIALIZED VIEW comment_trusted_score WITH (key = 'comment_id') AS
SELECT r.comment_id, round(avg(r.points), 3) AS mean
FROM ratings r
JOIN profiles p ON p.id = r.account_id
WHERE p.reputation >= 2500
GROUP BY r.comment_id;

-- read:   constantly, ORDER BY score DESC, comment_id LIMIT 10
CREATE MATERIALIZED VIEW thread_best WITH (key = 'story_id') AS
SELECT c.story_id, c.id AS comment_id, c.body, coalesce(s.score, 0) AS score
FROM comments c
LEFT JOIN comment_score s ON s.comment_id = c.id;

-- read:   often, ORDER BY comment_id LIMIT 15
CREATE MATERIALIZED VIEW thread_roots WITH (key = 'story_id') AS
SELECT c.story_id, c.id AS comment_id, a.name AS commenter, c.body
FROM comments c
JOIN accounts a ON a.id = c.author_id
WHERE c.parent_id IS NULL;

-- read:   sometimes
CREATE MATERIALIZED VIEW thread_first_comment WITH (key = 'story_id') AS
SELECT DISTINCT ON (story_id) story_id, id AS comment_id, body
FROM comments
ORDER BY story_id, id;

-- read:   often
CREATE MATERIALIZED VIEW thread_participants WITH (key = 'story_id') AS
SELECT story_id, count(DISTINCT author_id) AS people, count(*) AS comments
FROM comments
GROUP BY story_id;

-- read:   rarely, ORDER BY posts DESC, account_id LIMIT 5
CREATE MATERIALIZED VIEW thread_loudest WITH (key = 'story_id') AS
SELECT c.story_id, a.id AS account_id, a.name, count(*) AS posts
FROM comments c
JOIN accounts a ON a.id = c.author_id
GROUP BY c.story_id, a.id, a.name;

-- read:   sometimes, ORDER BY comment_id DESC LIMIT 10
CREATE MATERIALIZED VIEW thread_author_replies WITH (key = 'story_id') AS
SELECT c.story_id, c.id AS comment_id, c.body
FROM comments c
JOIN stories s ON s.id = c.story_id AND s.author_id = c.author_id;

-- read:   sometimes, ORDER BY comment_id DESC LIMIT 5
CREATE MATERIALIZED VIEW thread_staff_comments WITH (key = 'story_id') AS
SELECT story_id, id AS comment_id, body
FROM comments
WHERE author_id IN (SELECT id FROM profiles WHERE is_moderator);

-- read:   rarely, ORDER BY comment_id LIMIT 10
CREATE MATERIALIZED VIEW thread_unanswered WITH (key = 'story_id') AS
SELECT c.story_id, c.id AS comment_id, c.body
FROM comments c
WHERE c.parent_id IS NULL AND NOT EXISTS (SELECT 1 FROM comments r WHERE r.parent_id = c.id);

-- read:   sometimes, ORDER BY comment_id
CREATE MATERIALIZED VIEW thread_buried WITH (key = 'story_id') AS
SELECT c.story_id, c.id AS comment_id, sum(r.points) AS score
FROM comments c
JOIN ratings r ON r.comment_id = c.id
GROUP BY c.story_id, c.id
HAVING sum(r.points) < 0;

-- read:   sometimes
CREATE MATERIALIZED VIEW thread_duration WITH (key = 'story_id') AS
SELECT story_id, min(created_at) AS opened_at, max(created_at) - min(created_at) AS lasted
FROM comments
GROUP BY story_id;

-- read:   rarely
CREATE MATERIALIZED VIEW thread_length WITH (key = 'story_id') AS
SELECT story_id, sum(length(body)) AS characters, max(length(body)) AS longest
FROM comments
GROUP BY story_id;

-- read:   sometimes, ORDER BY comment_id DESC LIMIT 10
CREATE MATERIALIZED VIEW thread_quotes WITH (key = 'story_id') AS
SELECT r.story_id, r.id AS comment_id, r.body, left(p.body, 30) AS quoted
FROM comments r
JOIN comments p ON p.id = r.parent_id;

-- read:   rarely, ORDER BY replies DESC, parent_id LIMIT 5
CREATE MATERIALIZED VIEW thread_branches WITH (key = 'story_id') AS
SELECT story_id, parent_id, count(*) AS replies
FROM comments
WHERE parent_id IS NOT NULL
GROUP BY story_id, parent_id;

-- read:   rarely, ORDER BY comment_id DESC LIMIT 10
CREATE MATERIALIZED VIEW thread_code_talk WITH (key = 'story_id') AS
SELECT story_id, id AS comment_id, body
FROM comments
WHERE body ~ '^(compiler|kernel) ';

-- read:   rarely
CREATE MATERIALIZED VIEW thread_countries WITH (key = 'story_id') AS
SELECT c.story_id, array_agg(DISTINCT p.country ORDER BY p.country) AS countries
FROM comments c
JOIN profiles p ON p.id = c.author_id
GROUP BY c.story_id;

-- read:   rarely
CREATE MATERIALIZED VIEW thread_lurkers WITH (key = 'story_id') AS
SELECT story_id, count(*) AS silent
FROM (SELECT story_id, account_id FROM votes EXCEPT SELECT story_id, author_id FROM comments) quiet
GROUP BY story_id;

-- read:   sometimes, ORDER BY score DESC, comment_id LIMIT 10
CREATE MATERIALIZED VIEW thread_podium WITH (key = 'story_id') AS
SELECT story_id, comment_id, score, place
FROM (
    SELECT c.story_id, s.comment_id, s.score,
           rank() OVER (PARTITION BY c.story_id ORDER BY s.score DESC) AS place
    FROM comments c
    JOIN comment_score s ON s.comment_id = c.id
) ranked
WHERE place <= 3;

-- read:   rarely, ORDER BY openings DESC, word LIMIT 3
CREATE MATERIALIZED VIEW thread_openers WITH (key = 'story_id') AS
SELECT story_id, split_part(body, ' ', 1) AS word, count(*) AS openings
FROM comments
GROUP BY 1, 2;

-- read:   rarely
CREATE MATERIALIZED VIEW comment_siblings WITH (key = 'comment_id') AS
SELECT c.id AS comment_id, min(o.id) AS next_id
FROM comments c
JOIN comments o ON o.parent_id = c.parent_id AND o.id > c.id
GROUP BY c.id;
