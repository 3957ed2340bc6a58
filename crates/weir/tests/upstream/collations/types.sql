-- Each computes with a type that Weir lacks, or compares its values.
SELECT max(price) FROM users
SELECT sum(price) FROM users
SELECT id FROM users ORDER BY price
SELECT id FROM users WHERE price = '9'
SELECT id FROM users WHERE price IN ('9', '20')
SELECT id FROM users WHERE price > '10'
SELECT id FROM users WHERE (id, price) = (1, '9')
SELECT id FROM users WHERE price IS NOT DISTINCT FROM '9'
SELECT id FROM users WHERE '9' IN (SELECT price FROM users)
SELECT id FROM users WHERE (1, '9') = (SELECT id, price FROM users WHERE id = 1)
SELECT id FROM users WHERE '9' = ANY (prices)
SELECT id FROM users WHERE place IS NULL
SELECT (place).a FROM users
SELECT (place).* FROM users
SELECT prices[1] FROM users
SELECT unnest(prices) FROM users
SELECT p FROM users, unnest(prices) p
SELECT price * 2 FROM users
SELECT price::numeric FROM users
SELECT coalesce(price, '0') FROM users
SELECT CASE price WHEN '9' THEN 1 END FROM users
SELECT CASE WHEN id = 1 THEN price ELSE '0' END FROM users
SELECT to_jsonb(u) FROM users u
SELECT json_agg(place) FROM users
SELECT id FROM users u WHERE (u).price = '9'
SELECT id FROM users u ORDER BY u
SELECT count(DISTINCT price) FROM users
SELECT DISTINCT price FROM users
SELECT DISTINCT ON (price) id FROM users
SELECT price FROM users GROUP BY price
SELECT price FROM users GROUP BY 1
SELECT count(*) OVER (PARTITION BY price) FROM users
SELECT lag(price, 1, '0') OVER (ORDER BY id) FROM users
SELECT 1 FROM users JOIN names USING (price)
SELECT price FROM users UNION SELECT price FROM users
SELECT price FROM users UNION ALL SELECT '0'
SELECT x FROM users, LATERAL (VALUES (price), ('0')) v (x)
SELECT id FROM users WHERE (SELECT price) = '9'
SELECT id FROM more_names WHERE price = '9'
SELECT id FROM copied WHERE price = '9'
SELECT id FROM all_users() WHERE price = '9'
