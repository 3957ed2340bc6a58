-- Sales over time. The clock stands at the epoch. Product 1 has most items, reviews and visits.
CREATE TABLE sellers (id bigint PRIMARY KEY, name text NOT NULL);
CREATE TABLE products (id bigint PRIMARY KEY, seller_id bigint NOT NULL, category_id bigint NOT NULL, name text NOT NULL);
CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint NOT NULL, status text NOT NULL, placed timestamptz NOT NULL);
CREATE TABLE items (id bigint PRIMARY KEY, order_id bigint NOT NULL, product_id bigint NOT NULL, quantity int NOT NULL, price numeric NOT NULL);
CREATE TABLE reviews (id bigint PRIMARY KEY, product_id bigint NOT NULL, stars int NOT NULL);
CREATE TABLE visits (id bigint PRIMARY KEY, product_id bigint NOT NULL, visitor_id bigint NOT NULL, at timestamptz NOT NULL);
INSERT INTO sellers SELECT g, 's' || g FROM series;
INSERT INTO products SELECT g, CASE WHEN g % 2 = 1 THEN 1 ELSE g END, g % 2, 'p' || g FROM series;
INSERT INTO orders SELECT g, g % 3, CASE WHEN g % 7 = 0 THEN 'cancelled' ELSE 'paid' END, now() - g % 10 * interval '1 day' - g * interval '1 s' FROM series;
INSERT INTO items SELECT g, g, 1, 1, 2.5 FROM series UNION ALL SELECT $N + g, g, g, g % 3 + 1, g FROM series;
INSERT INTO reviews SELECT g, 1, g % 5 + 1 FROM series UNION ALL SELECT $N + g, g, g % 5 + 1 FROM series;
INSERT INTO visits SELECT g, CASE WHEN g % 2 = 0 THEN 1 ELSE g / 2 END, g / 3, now() - g % 9 * interval '1 day' - g * interval '1 s' FROM generate_series(1, $N * 2) g;

VIEW v (id) AS SELECT p.id, p.category_id, p.name, sum(i.price) AS revenue, count(*) AS pairs, avg(r.stars) AS rating FROM products p LEFT JOIN items i ON i.product_id = p.id LEFT JOIN reviews r ON r.product_id = p.id GROUP BY p.id;
CREATE INDEX ON v (category_id);
SELECT * FROM v WHERE id = 1;
SELECT * FROM v WHERE category_id = 1 ORDER BY revenue DESC LIMIT 10;

VIEW v (id) AS SELECT p.id, sum(i.price), count(*) FROM products p JOIN items i ON i.product_id = p.id JOIN reviews r ON r.product_id = p.id GROUP BY p.id;
SELECT * FROM v WHERE id = 1;

VIEW v (id) AS SELECT p.id, sum(i.price), max(i.price), count(DISTINCT r.id) AS reviews, avg(r.stars) FROM products p LEFT JOIN items i ON i.product_id = p.id LEFT JOIN reviews r ON r.product_id = p.id GROUP BY p.id;
SELECT * FROM v WHERE id = 1;

VIEW v (id) AS SELECT p.id, p.category_id, sum(i.price) AS revenue, avg(r.stars), count(w.id) FROM products p LEFT JOIN items i ON i.product_id = p.id LEFT JOIN reviews r ON r.product_id = p.id LEFT JOIN visits w ON w.product_id = p.id AND w.visitor_id = 2 GROUP BY p.id;
CREATE INDEX ON v (category_id);
SELECT * FROM v WHERE id = 1;
SELECT * FROM v WHERE category_id = 1 ORDER BY revenue DESC LIMIT 10;

VIEW v (seller_id) AS SELECT p.seller_id, sum(i.price), avg(r.stars) FROM products p LEFT JOIN items i ON i.product_id = p.id LEFT JOIN reviews r ON r.product_id = p.id GROUP BY 1;
SELECT * FROM v WHERE seller_id = 1;

VIEW v (id) AS SELECT s.id, s.name, count(p.id), sum(i.price), avg(r.stars) FROM sellers s LEFT JOIN products p ON p.seller_id = s.id LEFT JOIN items i ON i.product_id = p.id LEFT JOIN reviews r ON r.product_id = p.id GROUP BY s.id;
SELECT * FROM v WHERE id = 1;

VIEW v (id) AS SELECT s.id, s.name, count(DISTINCT p.id), sum(i.price), avg(r.stars) FROM sellers s JOIN products p ON p.seller_id = s.id JOIN items i ON i.product_id = p.id LEFT JOIN reviews r ON r.product_id = p.id GROUP BY s.id;
SELECT * FROM v WHERE id = 1;

VIEW v (id) AS SELECT p.id, sum(CASE WHEN r.stars > 3 THEN 1 ELSE 0 END) AS good FROM products p LEFT JOIN reviews r ON r.product_id = p.id GROUP BY p.id;
SELECT * FROM v WHERE id = 1;

VIEW v (product_id) AS SELECT product_id, count(*), max(at), count(*) FILTER (WHERE at > now() - interval '1 day') AS day, count(CASE WHEN at > now() - interval '7 days' THEN 1 END) AS week FROM visits GROUP BY 1;
SELECT * FROM v WHERE product_id = 1;

VIEW v (product_id) AS SELECT product_id, count(*), sum(CASE WHEN at > now() - interval '7 days' THEN 1 ELSE 0 END) AS week FROM visits WHERE at > now() - interval '30 days' GROUP BY 1;
SELECT * FROM v WHERE product_id = 1;

VIEW v (product_id) AS SELECT product_id, count(DISTINCT visitor_id) AS visitors, count(DISTINCT visitor_id) FILTER (WHERE at > now() - interval '7 days') AS week FROM visits GROUP BY 1;
SELECT * FROM v WHERE product_id = 1;

VIEW v () AS SELECT count(*), count(*) FILTER (WHERE at > now() - interval '7 days') AS week FROM visits;
SELECT * FROM v;

VIEW v (category_id) AS SELECT p.category_id, p.id, p.name, count(w.id) AS visits, count(w.id) FILTER (WHERE w.at > now() - interval '7 days') AS week FROM products p LEFT JOIN visits w ON w.product_id = p.id GROUP BY p.id;
SELECT * FROM v WHERE category_id = 1 ORDER BY week DESC, id LIMIT 10;
SELECT * FROM v WHERE category_id = 1 ORDER BY visits DESC, id LIMIT 10;

VIEW v (seller_id) AS SELECT p.seller_id, count(*), count(*) FILTER (WHERE w.at > now() - interval '7 days') AS week FROM products p JOIN visits w ON w.product_id = p.id GROUP BY 1;
SELECT * FROM v WHERE seller_id = 1;

VIEW v (product_id) AS SELECT i.product_id, sum(i.quantity) FROM items i JOIN orders o ON o.id = i.order_id WHERE o.placed > now() - interval '7 days' AND o.status = 'paid' GROUP BY 1;
SELECT * FROM v WHERE product_id = 1;

VIEW v (product_id) AS SELECT i.product_id, sum(i.quantity) AS sold, sum(i.quantity) FILTER (WHERE o.placed > now() - interval '7 days') AS week FROM items i JOIN orders o ON o.id = i.order_id GROUP BY 1;
SELECT * FROM v WHERE product_id = 1;

VIEW v () AS SELECT p.id, p.name, sum(i.quantity) AS sold FROM items i JOIN orders o ON o.id = i.order_id JOIN products p ON p.id = i.product_id WHERE o.placed > now() - interval '7 days' GROUP BY p.id ORDER BY sold DESC, p.id LIMIT 10;
SELECT * FROM v;

VIEW v (category_id) AS SELECT p.category_id, p.id, p.name, sum(i.quantity) AS sold FROM items i JOIN orders o ON o.id = i.order_id JOIN products p ON p.id = i.product_id WHERE o.placed > now() - interval '7 days' AND o.status <> 'cancelled' GROUP BY p.id ORDER BY sold DESC, p.id;
SELECT * FROM v WHERE category_id = 1 LIMIT 10;

VIEW v (category_id) AS SELECT * FROM (SELECT p.category_id, p.id, p.name, sum(i.quantity * i.price) AS revenue, row_number() OVER (PARTITION BY p.category_id ORDER BY sum(i.quantity * i.price) DESC, p.id) AS n FROM products p JOIN items i ON i.product_id = p.id JOIN orders o ON o.id = i.order_id WHERE o.placed >= now() - interval '7 days' GROUP BY p.id) t WHERE n <= 10;
SELECT * FROM v WHERE category_id = 1;

VIEW v (category_id) AS SELECT p.category_id, i.product_id, p.name, sum(i.quantity) AS sold FROM orders o JOIN items i ON o.id = i.order_id JOIN products p ON p.id = i.product_id WHERE o.placed > now() - interval '7 days' GROUP BY 1, 2, 3;
SELECT * FROM v WHERE category_id = 1 ORDER BY sold DESC, product_id LIMIT 10;

VIEW v () AS SELECT s.id, s.name, sum(i.quantity * i.price) AS revenue, count(DISTINCT o.id) AS orders FROM sellers s JOIN products p ON p.seller_id = s.id JOIN items i ON i.product_id = p.id JOIN orders o ON o.id = i.order_id WHERE o.placed > now() - interval '30 days' GROUP BY s.id ORDER BY revenue DESC, s.id LIMIT 10;
SELECT * FROM v;

VIEW v (seller_id) AS SELECT p.seller_id, o.placed::date AS day, sum(i.quantity * i.price) AS revenue, count(DISTINCT o.id) AS orders FROM items i JOIN orders o ON o.id = i.order_id JOIN products p ON p.id = i.product_id WHERE o.placed > now() - interval '30 days' GROUP BY 1, 2;
SELECT * FROM v WHERE seller_id = 1 ORDER BY day DESC;

VIEW v (category_id) AS SELECT p.category_id, p.id, coalesce(sum(i.quantity) FILTER (WHERE o.placed > now() - interval '7 days'), 0) AS sold FROM products p LEFT JOIN items i ON i.product_id = p.id LEFT JOIN orders o ON o.id = i.order_id GROUP BY p.id;
SELECT * FROM v WHERE category_id = 1 ORDER BY sold DESC, id LIMIT 10;

VIEW v (category_id) AS SELECT p.category_id, p.id, (SELECT sum(i.quantity) FROM items i JOIN orders o ON o.id = i.order_id WHERE i.product_id = p.id AND o.placed > now() - interval '7 days') AS sold FROM products p;
SELECT * FROM v WHERE category_id = 1 ORDER BY sold DESC NULLS LAST, id LIMIT 10;

VIEW v (product_id) AS SELECT product_id, count(*) FROM visits WHERE at BETWEEN now() - interval '7 days' AND now() GROUP BY 1;
SELECT * FROM v WHERE product_id = 1; -- grows: time

VIEW v (product_id) AS SELECT product_id, count(*) FILTER (WHERE at > now() - interval '3 days') AS latest, count(*) FILTER (WHERE at BETWEEN now() - interval '6 days' AND now() - interval '3 days') AS before FROM visits GROUP BY 1;
SELECT * FROM v WHERE product_id = 1;

VIEW v (product_id) AS SELECT product_id, count(*) FROM visits WHERE at >= current_date - 1 AND at < current_date GROUP BY 1;
SELECT * FROM v WHERE product_id = 1;
