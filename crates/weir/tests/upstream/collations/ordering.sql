-- Each goes by the order of a collation. `@` is where COLLATE "C" makes that Weir's.
SELECT name FROM users ORDER BY name@ LIMIT 1
SELECT name@ FROM users ORDER BY 1 DESC
SELECT name@ AS n FROM users ORDER BY n
SELECT * FROM posts ORDER BY slug@
SELECT id FROM users ORDER BY nick@
SELECT id FROM users ORDER BY code@
SELECT id FROM users ORDER BY tags@
SELECT id FROM users ORDER BY tags[1]@
SELECT id FROM users ORDER BY name::varchar(2)@
SELECT id FROM users ORDER BY (name || 'x')@
SELECT id FROM users ORDER BY coalesce(name, '')@
SELECT id FROM users ORDER BY CASE WHEN id > 1 THEN name ELSE 'z' END@
SELECT id FROM users ORDER BY (data ->> 'k')@
SELECT id FROM users ORDER BY mood::text@, id
SELECT id FROM users ORDER BY CASE id WHEN 1 THEN 'a' ELSE 'B' END@, id
SELECT id FROM users ORDER BY (name COLLATE "default")@
SELECT id FROM users ORDER BY ROW(mood, name@)
SELECT count(*) FROM users WHERE name@ < 'b'
SELECT count(*) FROM users WHERE 'b'@ >= name
SELECT count(*) FROM users WHERE mail@ > 'f'
SELECT count(*) FROM users WHERE name@ OPERATOR(pg_catalog.<) 'b'
SELECT id FROM users WHERE name@ BETWEEN 'a' AND 'c' ORDER BY id
SELECT id FROM users WHERE name NOT BETWEEN ('a' COLLATE "C") AND 'c'@ ORDER BY id
SELECT id FROM users WHERE name@ BETWEEN SYMMETRIC 'c' AND 'a' ORDER BY id
SELECT id FROM users WHERE (name@, id) > ('b', 0) ORDER BY id
SELECT id FROM users WHERE (nick COLLATE "C", name@) > ('B', 'a') ORDER BY id
SELECT id FROM users WHERE (id, name@) BETWEEN (2, 'a') AND (3, 'D') ORDER BY id
SELECT id FROM users WHERE (1, name@) < (SELECT n, author FROM posts WHERE n = 1) ORDER BY id
SELECT slug FROM posts p WHERE ROW(p.*) > ('a'@, 'a'@, 0) ORDER BY n
SELECT id FROM users WHERE tags@ < '{b}' ORDER BY id
SELECT id FROM users WHERE name@ < ANY (ARRAY['b', 'C']) ORDER BY id
SELECT id FROM users WHERE 'b'@ > ALL (tags) ORDER BY id
SELECT id FROM users WHERE name@ > ALL (SELECT slug FROM posts) ORDER BY id
SELECT 'B'@ < ALL (SELECT name FROM users WHERE id <> 2)
SELECT 'a'@ < 'B', (SELECT count(*) FROM users)
SELECT u.id, p.n FROM users u JOIN posts p ON u.name@ < p.slug ORDER BY 1, 2
SELECT min(name@), max(nick@) FROM users
SELECT max(tags@) FROM users
SELECT author FROM posts GROUP BY author HAVING max(slug@) = 'a'
SELECT count(*) FILTER (WHERE name@ < 'b') FROM users
SELECT greatest(name@, 'b'), least(nick, name@) FROM users ORDER BY id
SELECT string_agg(name, ',' ORDER BY name@) FROM users
SELECT array_agg(DISTINCT author@) FROM posts
SELECT string_agg(DISTINCT author@, ',') FROM posts
SELECT jsonb_agg(DISTINCT author@) FROM posts
SELECT percentile_disc(0.25) WITHIN GROUP (ORDER BY name@) FROM users
SELECT mode() WITHIN GROUP (ORDER BY name@) FROM users
SELECT row_number() OVER (ORDER BY name@) FROM users ORDER BY id
SELECT sum(id) OVER w FROM users WINDOW w AS (ORDER BY name@) ORDER BY id
SELECT min(name@) OVER () FROM users
SELECT id FROM (SELECT id, lag(name, 1, 'z') OVER (ORDER BY id) AS l FROM users) s ORDER BY l@
SELECT DISTINCT author@ FROM posts ORDER BY 1
SELECT DISTINCT ON (author@) author FROM posts
SELECT DISTINCT ON (author COLLATE "C") slug FROM posts ORDER BY author COLLATE "C", slug@
SELECT n FROM (SELECT name@ AS n FROM users) s ORDER BY n
SELECT (SELECT name FROM users ORDER BY name@ LIMIT 1)
SELECT id FROM users u ORDER BY (SELECT u.name)@
SELECT ARRAY(SELECT name FROM users ORDER BY name@)
SELECT id FROM users u WHERE EXISTS (SELECT FROM posts WHERE slug@ > u.name) ORDER BY id
SELECT x FROM users, LATERAL (SELECT name) l (x) ORDER BY x@
SELECT x FROM users, LATERAL (VALUES (name), ('b')) l (x) ORDER BY x@
SELECT t FROM users, unnest(tags) t ORDER BY t@
SELECT t FROM users, unnest(tags, ARRAY[1]) x (t, n) ORDER BY t@
SELECT value FROM users, jsonb_each_text(data) ORDER BY value@
SELECT k FROM users, jsonb_to_record(data) r (k text) ORDER BY k@
SELECT author FROM posts JOIN counts USING (author) ORDER BY author@
WITH w AS (SELECT name FROM users) SELECT name FROM w ORDER BY name@
WITH w AS (SELECT max(x@) FROM (VALUES ('a'), ('B')) v (x)) SELECT id FROM users, w WHERE nick = max
WITH RECURSIVE w (x, n) AS (SELECT 'b', 0 UNION ALL SELECT name, id FROM w JOIN users ON id = n + 1) SELECT x FROM w ORDER BY x@
SELECT name@ FROM users UNION SELECT slug FROM posts ORDER BY 1
SELECT 'b' UNION ALL SELECT name@ FROM users ORDER BY 1
SELECT x FROM (SELECT name FROM users EXCEPT SELECT 'carol') s (x) ORDER BY x@
SELECT id FROM names ORDER BY name@
SELECT id FROM more_names ORDER BY k@
SELECT id FROM more_names ORDER BY (data ->> 'k')@
SELECT author FROM counts ORDER BY author@
SELECT id FROM copied ORDER BY name@
SELECT id FROM copied ORDER BY k@
SELECT id FROM copied ORDER BY (data ->> 'k')@
SELECT min(slug@) FROM alike
SELECT min(n::text@) FROM alike
SELECT precedes(name@, 'b') FROM users ORDER BY id
SELECT n FROM generate_series(1, 3) n ORDER BY name_of(n)@
SELECT slug FROM all_posts() ORDER BY slug@
SELECT (all_posts()).slug@ ORDER BY 1
SELECT s FROM slugs() ORDER BY s@
SELECT s FROM users, slugs_after(name@) s WHERE id = 1
