INSERT INTO posts (id, author_id, title) VALUES (:key, :me, :text) RETURNING *

SELECT * FROM authors WHERE id = :me
INSERT INTO comments (post_id, body) VALUES (:key, :text), (:key, 'spam') RETURNING *
UPDATE posts SET score = score + 1 WHERE id = :key RETURNING *
UPDATE authors SET posts = posts + 1 WHERE id = :me

UPDATE posts SET title = :text, score = score + 1 WHERE id = :key RETURNING *

SELECT id, comments FROM post_comments WHERE id = :key
SELECT name FROM author_names WHERE id = :me
INSERT INTO visits VALUES (:me, 1) ON CONFLICT (author_id) DO UPDATE SET total = visits.total + 1

DELETE FROM comments WHERE post_id = :key AND body = 'spam' RETURNING *
