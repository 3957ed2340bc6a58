-- None goes by the order or the cases of a collation, or computes with a type that Weir lacks.
SELECT * FROM users ORDER BY id
SELECT id FROM users WHERE name = 'Bob' OR nick <> 'a' AND code IN ('É', 'x') ORDER BY id
SELECT id FROM users WHERE name = ANY (ARRAY['Bob']) AND tags && '{C}' AND data = '{"k": "C"}'
SELECT id FROM users WHERE mail = 'A1'
SELECT id FROM users WHERE (id, name) = (2, 'Bob') AND name IS DISTINCT FROM nick
SELECT id FROM users WHERE name LIKE 'B%' OR name ~ '^c.*l$' OR name SIMILAR TO 'a%' ORDER BY id
SELECT length(name), nullif(name, 'Bob'), regexp_replace(name, 'l', 'i', 'g') FROM users ORDER BY id
SELECT id FROM users WHERE id < '3' AND (id, mood) >= (1, 'ok') ORDER BY mood, length(name)
SELECT 'user' AS kind, id FROM users ORDER BY kind, id
SELECT id FROM users ORDER BY raw
SELECT id FROM users WHERE name < raw ORDER BY id
SELECT id FROM users ORDER BY name || raw
SELECT min(raw), count(DISTINCT name), string_agg(name, ',' ORDER BY id) FROM users
SELECT author, count(*) FROM posts GROUP BY ROLLUP (author) ORDER BY 2
SELECT count(*) FROM (SELECT DISTINCT author FROM posts UNION SELECT name FROM users INTERSECT SELECT 'Bob') s
SELECT count(*) OVER (PARTITION BY author) FROM posts ORDER BY n
SELECT n FROM users JOIN posts ON author = name WHERE slug IN (SELECT raw FROM users) ORDER BY n
SELECT n FROM counts WHERE author = 'alice'
SELECT c.n FROM posts p JOIN counts c USING (author) ORDER BY p.n
SELECT (u).id, to_jsonb(p) FROM users u JOIN posts p ON n = id ORDER BY id
SELECT price, price IS NULL, price::text, prices::text, lag(price) OVER (ORDER BY id), u, ROW(price) FROM users u ORDER BY id
SELECT count(price), (SELECT price FROM more_names WHERE id = 1), EXISTS (SELECT price FROM users) FROM users
SELECT id FROM users WHERE price::text = '$9.00' OR price::text COLLATE "C" < '$2' ORDER BY id
SELECT id, price FROM users GROUP BY id UNION ALL SELECT 9, NULL UNION ALL SELECT id + 4, price FROM names ORDER BY 1
