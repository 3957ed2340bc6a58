-- A forum, as ORMs lay one out: every table has an id of its own, and pairs are only unique.
CREATE TABLE users (id bigint PRIMARY KEY, name text NOT NULL, banned bool NOT NULL);
CREATE TABLE posts (id bigint PRIMARY KEY, board_id bigint NOT NULL, user_id bigint NOT NULL, title text NOT NULL, created timestamptz NOT NULL, sticky bool NOT NULL, hidden_at timestamptz);
CREATE TABLE replies (id bigint PRIMARY KEY, post_id bigint NOT NULL, user_id bigint NOT NULL, parent_id bigint, created timestamptz NOT NULL);
CREATE TABLE votes (id bigint PRIMARY KEY, target_type text NOT NULL, target_id bigint NOT NULL, user_id bigint NOT NULL, value int NOT NULL, UNIQUE (user_id, target_type, target_id));
CREATE TABLE tags (id bigint PRIMARY KEY, name text NOT NULL UNIQUE);
CREATE TABLE taggings (id bigint PRIMARY KEY, tag_id bigint NOT NULL, post_id bigint NOT NULL, UNIQUE (tag_id, post_id));
CREATE TABLE follows (id bigint PRIMARY KEY, user_id bigint NOT NULL, followed_id bigint NOT NULL, UNIQUE (user_id, followed_id));
CREATE TABLE visits (id bigint PRIMARY KEY, user_id bigint NOT NULL, board_id bigint NOT NULL, at timestamptz NOT NULL);
CREATE TABLE profiles (id bigint PRIMARY KEY, user_id bigint NOT NULL UNIQUE, bio text);
CREATE INDEX ON posts (board_id); CREATE INDEX ON posts (user_id); CREATE INDEX ON replies (post_id);
INSERT INTO users SELECT g, 'u' || g, g % 20 = 0 FROM series;
INSERT INTO posts SELECT g, g % 2, g % 4 + 1, 't', timestamptz '2020-01-01' + g * interval '1 min', g < 4, CASE WHEN g % 9 = 0 THEN timestamptz '2021-01-01' END FROM generate_series(1, $N * 2) g;
INSERT INTO replies SELECT g, CASE WHEN g % 2 = 0 THEN 1 ELSE g END, g % 6 + 1, CASE WHEN g % 3 = 0 THEN 2 END, timestamptz '2020-01-01' + g * interval '1 min' FROM generate_series(1, $N * 2) g;
INSERT INTO votes SELECT g, 'Post', 1, g, 1 FROM series UNION ALL SELECT $N + g, 'Post', g + 1, 1, g % 3 - 1 FROM series UNION ALL SELECT $N * 2 + g, 'Reply', g, 2, 1 FROM series;
INSERT INTO tags VALUES (1, 'a'), (2, 'b'), (3, 'c');
INSERT INTO taggings SELECT id, id % 3 + 1, id FROM posts;
INSERT INTO follows SELECT g, g, 2 FROM series UNION ALL VALUES (0, 1, 3);
INSERT INTO visits VALUES (1, 1, 0, '2020-01-01'), (2, 1, 1, '2020-01-01 01:00');
INSERT INTO profiles SELECT g, g, 'b' FROM series;

VIEW v (board_id) AS SELECT p.board_id, p.id, p.title, coalesce(sum(v.value), 0) AS score FROM posts p LEFT JOIN votes v ON v.target_id = p.id AND v.target_type = 'Post' WHERE p.hidden_at IS NULL GROUP BY p.id ORDER BY p.sticky DESC, score DESC, p.created DESC;
SELECT * FROM v WHERE board_id = 1 LIMIT 20;

VIEW scores (id) AS SELECT target_id AS id, count(*) FILTER (WHERE value > 0) AS ups, count(*) FILTER (WHERE value < 0) AS downs FROM votes WHERE target_type = 'Post' GROUP BY 1;
VIEW v () AS SELECT p.id, u.name FROM posts p JOIN users u ON u.id = p.user_id LEFT JOIN scores s ON s.id = p.id WHERE NOT u.banned ORDER BY log(greatest(coalesce(s.ups - s.downs, 0), 1)) + extract(epoch FROM p.created) / 45000 DESC LIMIT 25;
SELECT * FROM v;

VIEW v (target_type, target_id) AS SELECT target_type, target_id, sum(value) FROM votes GROUP BY 1, 2;
VIEW w (post_id) AS SELECT r.post_id, r.id, coalesce(v.sum, 0) AS score FROM replies r LEFT JOIN v ON v.target_type = 'Reply' AND v.target_id = r.id WHERE r.parent_id IS NULL;
SELECT * FROM w WHERE post_id = 1 ORDER BY score DESC, id LIMIT 20;

VIEW v (tag) AS SELECT t.name AS tag, p.id, p.created, (SELECT count(*) FROM replies WHERE post_id = p.id) AS replies FROM tags t JOIN taggings g ON g.tag_id = t.id JOIN posts p ON p.id = g.post_id WHERE p.hidden_at IS NULL;
SELECT * FROM v WHERE tag = 'a' ORDER BY created DESC LIMIT 20;
SELECT * FROM v WHERE tag = 'a' ORDER BY replies DESC LIMIT 20;
SELECT * FROM v WHERE tag IN ('a', 'b') ORDER BY created DESC LIMIT 20;

VIEW v (tag_id) AS SELECT g.tag_id, p.id, count(r.id) AS replies FROM taggings g JOIN posts p ON p.id = g.post_id LEFT JOIN replies r ON r.post_id = p.id GROUP BY g.tag_id, p.id;
SELECT * FROM v WHERE tag_id = 1 ORDER BY replies DESC LIMIT 20;

VIEW v () AS SELECT t.name, count(*) AS posts FROM tags t JOIN taggings g ON g.tag_id = t.id JOIN posts p ON p.id = g.post_id WHERE p.hidden_at IS NULL GROUP BY t.name ORDER BY 2 DESC LIMIT 20;
SELECT * FROM v;

VIEW v (board_id) AS SELECT p.board_id, p.id, count(DISTINCT r.id) AS replies, count(DISTINCT v.id) AS votes, array_agg(DISTINCT t.name) AS tags FROM posts p LEFT JOIN replies r ON r.post_id = p.id LEFT JOIN votes v ON v.target_id = p.id AND v.target_type = 'Post' LEFT JOIN taggings g ON g.post_id = p.id LEFT JOIN tags t ON t.id = g.tag_id GROUP BY p.id;
SELECT * FROM v WHERE board_id = 1 ORDER BY id LIMIT 20;
SELECT * FROM v WHERE board_id = 1 ORDER BY votes DESC, id LIMIT 20;

VIEW v (id) AS SELECT u.id, f.bio, count(p.id) AS posts FROM users u LEFT JOIN profiles f ON f.user_id = u.id LEFT JOIN posts p ON p.user_id = u.id GROUP BY u.id, f.bio;
SELECT * FROM v WHERE id = 1;

VIEW v (id) AS SELECT u.id, (SELECT coalesce(sum(v.value), 0) FROM votes v JOIN posts p ON p.id = v.target_id AND v.target_type = 'Post' WHERE p.user_id = u.id) + (SELECT count(*) FROM votes v JOIN replies r ON r.id = v.target_id AND v.target_type = 'Reply' WHERE r.user_id = u.id) AS karma FROM users u;
VIEW best () AS SELECT * FROM v ORDER BY karma DESC LIMIT 10;
SELECT * FROM v WHERE id = 2;
SELECT * FROM best;

VIEW v (user_id) AS SELECT f.user_id, p.id, p.created, EXISTS (SELECT FROM votes WHERE user_id = f.user_id AND target_type = 'Post' AND target_id = p.id) AS voted FROM follows f JOIN posts p ON p.user_id = f.followed_id JOIN users u ON u.id = p.user_id WHERE NOT u.banned;
SELECT * FROM v WHERE user_id = 1 AND (created, id) < ('2020-01-01 09:00', 540) ORDER BY created DESC, id DESC LIMIT 20;

VIEW v (user_id) AS SELECT DISTINCT f.user_id, p.id, p.created FROM follows f JOIN posts p ON p.user_id = f.followed_id JOIN taggings g ON g.post_id = p.id;
SELECT * FROM v WHERE user_id = 1 ORDER BY created DESC LIMIT 20;

VIEW v (followed_id) AS SELECT f.followed_id, f.id, u.name, EXISTS (SELECT FROM follows b WHERE b.user_id = f.followed_id AND b.followed_id = f.user_id) AS mutual FROM follows f JOIN users u ON u.id = f.user_id;
SELECT * FROM v WHERE followed_id = 2 ORDER BY id DESC LIMIT 20;

VIEW v (user_id) AS SELECT a.user_id, a.followed_id FROM follows a JOIN follows b ON b.user_id = a.followed_id AND b.followed_id = a.user_id;
VIEW friends (user_id) AS SELECT user_id, count(*) FROM v GROUP BY 1;
SELECT * FROM v WHERE user_id = 2;
SELECT * FROM friends WHERE user_id = 2;

VIEW v (user_id) AS SELECT p.user_id, 'reply' AS kind, r.id, r.created FROM replies r JOIN posts p ON p.id = r.post_id WHERE r.user_id <> p.user_id UNION ALL SELECT a.user_id, 'answer', r.id, r.created FROM replies r JOIN replies a ON a.id = r.parent_id;
SELECT * FROM v WHERE user_id = 2 ORDER BY created DESC LIMIT 20;

VIEW v (user_id) AS SELECT s.user_id, s.board_id, count(p.id) AS unseen FROM visits s LEFT JOIN posts p ON p.board_id = s.board_id AND p.created > s.at AND p.hidden_at IS NULL GROUP BY 1, 2;
SELECT * FROM v WHERE user_id = 1;

VIEW v (user_id) AS SELECT s.user_id, s.board_id, (SELECT count(*) FROM posts p WHERE p.board_id = s.board_id AND p.created > s.at AND p.user_id <> s.user_id) AS unseen FROM visits s;
SELECT * FROM v WHERE user_id = 1;

VIEW v (board_id) AS SELECT p.board_id, count(DISTINCT p.id) AS posts, count(r.id) AS replies, max(r.created) AS last FROM posts p LEFT JOIN replies r ON r.post_id = p.id GROUP BY 1;
SELECT * FROM v WHERE board_id = 1;

VIEW v (board_id) AS SELECT DISTINCT ON (p.board_id) p.board_id, r.id, u.name FROM replies r JOIN posts p ON p.id = r.post_id JOIN users u ON u.id = r.user_id ORDER BY p.board_id, r.created DESC;
SELECT * FROM v WHERE board_id = 1;

VIEW v (board_id) AS SELECT p.board_id, u.name, count(*) AS replies FROM replies r JOIN posts p ON p.id = r.post_id JOIN users u ON u.id = r.user_id GROUP BY p.board_id, u.id ORDER BY replies DESC;
SELECT * FROM v WHERE board_id = 1 LIMIT 5;

VIEW v (post_id) AS SELECT r.post_id, r.id, (SELECT json_agg(c) FROM (SELECT id FROM replies WHERE parent_id = r.id ORDER BY created LIMIT 3) c) AS first FROM replies r WHERE parent_id IS NULL;
SELECT * FROM v WHERE post_id = 1 ORDER BY id LIMIT 20;

VIEW v (user_id) AS WITH mine AS (SELECT user_id, post_id, max(created) AS last FROM replies GROUP BY 1, 2) SELECT m.user_id, p.title, m.last FROM mine m JOIN posts p ON p.id = m.post_id;
SELECT * FROM v WHERE user_id = 2 ORDER BY last DESC LIMIT 20;

VIEW v (id) AS SELECT p.id, (SELECT min(id) FROM posts n WHERE n.board_id = p.board_id AND n.id > p.id) AS next, (SELECT id FROM posts n WHERE n.board_id = p.board_id AND n.created < p.created ORDER BY created DESC LIMIT 1) AS previous FROM posts p;
SELECT * FROM v WHERE id = 301;

VIEW v (board_id) AS SELECT p.board_id, p.id FROM posts p LEFT JOIN replies r ON r.post_id = p.id WHERE r.id IS NULL ORDER BY p.created DESC;
SELECT * FROM v WHERE board_id = 0 LIMIT 20;

VIEW v (id) AS SELECT u.id, count(*) FILTER (WHERE p.sticky) AS sticky, count(r.id) AS replies FROM users u JOIN posts p ON p.user_id = u.id LEFT JOIN replies r ON r.post_id = p.id GROUP BY u.id;
SELECT * FROM v WHERE id = 2;

VIEW v (id) AS SELECT p.id, count(r.id) AS replies, sum(v.value) AS score FROM posts p LEFT JOIN replies r ON r.post_id = p.id LEFT JOIN votes v ON v.target_id = p.id AND v.target_type = 'Reply' GROUP BY p.id;
SELECT * FROM v WHERE id = 1;

VIEW v (board_id) AS SELECT p.board_id, p.id, u.name FROM posts p JOIN users u ON u.id = p.user_id;
SELECT v.*, (SELECT count(*) FROM votes WHERE user_id = 1 AND target_type = 'Post' AND target_id = v.id) FROM v WHERE board_id = 1 ORDER BY id DESC LIMIT 20;
SELECT v.*, t.value FROM v LEFT JOIN votes t ON t.user_id = 1 AND t.target_type = 'Post' AND t.target_id = v.id WHERE board_id = 1 ORDER BY name, v.id LIMIT 20;

VIEW v (board_id) AS SELECT p.board_id, p.id FROM posts p LEFT JOIN taggings g ON g.post_id = p.id AND g.id > 6 WHERE g.id IS NULL;
SELECT * FROM v WHERE board_id = 1 ORDER BY id DESC LIMIT 20;

VIEW v (post_id) AS SELECT post_id, count(*) AS silent FROM (SELECT target_id AS post_id, user_id FROM votes EXCEPT SELECT post_id, user_id FROM replies) s GROUP BY post_id;
SELECT * FROM v WHERE post_id = 1;

VIEW v (post_id) AS SELECT post_id, count(*) AS people FROM (SELECT target_id AS post_id, user_id FROM votes UNION SELECT post_id, user_id FROM replies UNION SELECT id, user_id FROM posts) s GROUP BY post_id;
SELECT * FROM v WHERE post_id = 1;

VIEW v (post_id) AS SELECT post_id, count(DISTINCT user_id) AS people FROM (SELECT target_id AS post_id, user_id FROM votes UNION ALL SELECT post_id, user_id FROM replies) s GROUP BY post_id;
SELECT * FROM v WHERE post_id = 1;

VIEW v (user_id) AS SELECT user_id, id FROM posts INTERSECT SELECT user_id, board_id + 3 FROM visits;
SELECT * FROM v WHERE user_id = 1 ORDER BY id LIMIT 20;

VIEW v () AS SELECT coalesce(r.post_id, g.post_id) AS post_id, r.n, g.n AS tags FROM (SELECT post_id, count(*) AS n FROM replies GROUP BY 1) r FULL JOIN (SELECT post_id, count(*) AS n FROM taggings GROUP BY 1) g ON g.post_id = r.post_id;
SELECT * FROM v ORDER BY post_id LIMIT 20;
SELECT * FROM v WHERE post_id = 2;

VIEW v () AS SELECT target_id, n, dense_rank() OVER (ORDER BY n DESC) AS place FROM (SELECT target_id, count(*) AS n FROM votes GROUP BY 1) s;
SELECT * FROM v ORDER BY target_id LIMIT 20; -- warns: numbers
SELECT * FROM v WHERE target_id = 7; -- warns: numbers

VIEW v (tag_id) AS SELECT g.tag_id, u.name, count(*) AS n FROM taggings g JOIN posts p ON p.id = g.post_id JOIN replies r ON r.post_id = p.id JOIN users u ON u.id = r.user_id WHERE p.hidden_at IS NULL AND r.user_id <> p.user_id GROUP BY 1, 2;
SELECT * FROM v WHERE tag_id = 1 ORDER BY n DESC LIMIT 3;

VIEW v () AS SELECT post_id, g.n AS tags, r.n FROM (SELECT post_id, count(*) AS n FROM taggings GROUP BY 1) g FULL JOIN (SELECT post_id, count(*) AS n FROM replies GROUP BY 1) r USING (post_id);
SELECT * FROM v ORDER BY post_id LIMIT 20;

VIEW v () AS SELECT id FROM posts p WHERE NOT EXISTS (SELECT FROM taggings g WHERE g.post_id = p.id AND g.id > 6);
SELECT * FROM v ORDER BY id DESC LIMIT 20;

CREATE TABLE opened (user_id bigint, post_id bigint, at timestamptz NOT NULL, PRIMARY KEY (user_id, post_id));
VIEW v (user_id) AS SELECT f.user_id, count(*) AS fresh FROM follows f JOIN posts p ON p.user_id = f.followed_id LEFT JOIN opened o ON o.user_id = f.user_id AND o.post_id = p.id WHERE o.at IS NULL GROUP BY 1;
VIEW w (user_id) AS SELECT f.user_id, count(*) AS fresh FROM follows f JOIN posts p ON p.user_id = f.followed_id WHERE NOT EXISTS (SELECT FROM opened o WHERE o.user_id = f.user_id AND o.post_id = p.id) GROUP BY 1;
SELECT * FROM v WHERE user_id = 1; -- warns: aggregates
SELECT * FROM w WHERE user_id = 1; -- warns: aggregates
