-- Each compares values of citext, and so goes by the cases of the database's default collation.
SELECT id FROM users WHERE mail = 'éA'
SELECT id FROM users WHERE mail COLLATE "C" OPERATOR(public.<>) 'éA' ORDER BY id
SELECT id FROM users WHERE 'éA'::citext = 'Éa' ORDER BY id
WITH w AS (SELECT 'éA'::citext = 'Éa' AS x) SELECT id FROM w, users WHERE x ORDER BY id
SELECT n FROM posts WHERE author::citext = 'ALICE' ORDER BY n
SELECT id FROM users WHERE mail IN ('éA', 'F') ORDER BY id
SELECT id FROM users WHERE mail = ANY ('{éA}')
SELECT id FROM users WHERE ARRAY[mail] && '{éA}'
SELECT id FROM users WHERE (id, mail) IS NOT DISTINCT FROM (3, 'éA')
SELECT id FROM users WHERE mail IN (SELECT 'éA'::citext)
SELECT 1 WHERE 'éA' IN (SELECT mail FROM users)
SELECT nullif(mail, 'éA') FROM users ORDER BY id
SELECT CASE mail WHEN 'éA' THEN 1 END FROM users ORDER BY id
SELECT array_position(ARRAY[mail], 'éA') FROM users ORDER BY id
SELECT id FROM users JOIN (SELECT 'éA'::citext AS mail) s USING (mail)
SELECT count(DISTINCT mail) FROM users
SELECT count(*) FROM (SELECT DISTINCT mail FROM users) s
SELECT count(*) FROM (SELECT mail FROM users UNION SELECT 'éA') s
SELECT count(*) FROM (SELECT mail FROM users GROUP BY 1) s
SELECT count(*) FROM users GROUP BY mail
SELECT count(*) OVER (PARTITION BY mail) FROM users
