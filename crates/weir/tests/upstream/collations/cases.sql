-- Each goes by cases or classes of characters. `@` is where COLLATE "C" makes those Weir's.
SELECT upper(name@), lower(name@), initcap(name@) FROM users ORDER BY id
SELECT lower((data ->> 'k')@) FROM users ORDER BY id
SELECT id FROM users WHERE lower(name COLLATE "C") = lower('Éß'@)
WITH w AS (SELECT lower('Éß'@) AS x) SELECT id FROM w, users WHERE lower(name COLLATE "C") = x
SELECT id FROM users WHERE name@ ILIKE 'é%'
SELECT id FROM users WHERE name@ NOT ILIKE ALL (ARRAY['é%']) ORDER BY id
SELECT id FROM users WHERE mail@ LIKE 'é%'
SELECT id FROM users WHERE name@ ~* '^é'
SELECT id FROM users WHERE name@ ~ '^\w+$' ORDER BY id
SELECT id FROM users WHERE name@ ~ ANY (ARRAY['^[[:upper:]]']) ORDER BY id
SELECT id FROM users WHERE name@ ~ '(?i)^é'
SELECT regexp_replace(name@, 'é', '', 'i') FROM users ORDER BY id
SELECT m FROM users, regexp_matches(name@, '\w') m ORDER BY id
