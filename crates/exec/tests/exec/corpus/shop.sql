-- A shop. Product 1 has most reviews and sales, and customer 1 most orders.
CREATE TABLE categories (id bigint PRIMARY KEY, parent_id bigint, slug text NOT NULL UNIQUE);
CREATE TABLE products (id bigint PRIMARY KEY, category_id bigint NOT NULL, brand_id bigint NOT NULL, name text NOT NULL, price numeric NOT NULL, discount int NOT NULL, listed bool NOT NULL);
CREATE TABLE customers (id bigint PRIMARY KEY, name text NOT NULL, country text NOT NULL);
CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint NOT NULL, status text NOT NULL, placed timestamp NOT NULL);
CREATE TABLE items (order_id bigint, product_id bigint, quantity int NOT NULL, price numeric NOT NULL, PRIMARY KEY (order_id, product_id));
CREATE TABLE reviews (id bigint PRIMARY KEY, product_id bigint NOT NULL, customer_id bigint NOT NULL, stars int NOT NULL);
CREATE TABLE helpful (review_id bigint, customer_id bigint, PRIMARY KEY (review_id, customer_id));
CREATE TABLE stock (product_id bigint, warehouse_id bigint, quantity int NOT NULL, PRIMARY KEY (product_id, warehouse_id));
INSERT INTO categories VALUES (0, NULL, 'all'), (1, 0, 'a'), (2, 0, 'b');
INSERT INTO products SELECT g, 2 - g % 2, g % 3, 'p' || g, g * 7 % 101, g % 5, g % 10 > 0 FROM series;
INSERT INTO customers SELECT g, 'c' || g, 'k' || g % 2 FROM series;
INSERT INTO orders SELECT g, CASE WHEN g % 2 = 0 THEN 1 ELSE g / 2 + 1 END, CASE WHEN g % 7 = 0 THEN 'cancelled' ELSE 'paid' END, timestamp '2020-01-01' + g % 5 * interval '1 day' + g * interval '1 s' FROM generate_series(1, $N * 2) g;
INSERT INTO items SELECT id, 1, 1, 5 FROM orders UNION ALL SELECT id, id / 2 + 2, id % 3 + 1, 7 FROM orders WHERE id < $N * 2 - 4;
INSERT INTO reviews SELECT g, CASE WHEN g % 2 = 0 THEN 1 ELSE g / 2 + 1 END, g / 2 + 1, g % 5 + 1 FROM generate_series(1, $N * 2 - 1) g;
INSERT INTO helpful SELECT 2, g FROM series UNION ALL SELECT 4 * g, 1 FROM series WHERE g < $N / 2;
INSERT INTO stock SELECT g, w, g % 4 FROM series, generate_series(1, 2) w;

VIEW ratings (product_id) AS SELECT product_id, round(avg(stars), 1) AS rating, count(*) AS reviews FROM reviews GROUP BY 1;
VIEW v (category_id) AS SELECT p.category_id, p.id, p.brand_id, p.name, p.price, p.price * (100 - p.discount) / 100 AS sale, r.rating, r.reviews, (SELECT sum(quantity) FROM stock WHERE product_id = p.id) AS stock FROM products p LEFT JOIN ratings r ON r.product_id = p.id WHERE p.listed;
SELECT * FROM v WHERE category_id = 1 ORDER BY price, id LIMIT 20;
SELECT * FROM v WHERE category_id = 1 AND price BETWEEN 20 AND 80 AND stock > 0 ORDER BY price LIMIT 20;
SELECT * FROM v WHERE category_id = 1 ORDER BY sale LIMIT 20;
SELECT * FROM v WHERE category_id = 1 ORDER BY rating DESC NULLS LAST, reviews DESC LIMIT 20;
SELECT * FROM v WHERE category_id = 1 AND brand_id = ANY ('{1, 2}') ORDER BY price DESC LIMIT 20;
SELECT brand_id, count(*) FROM v WHERE category_id = 1 GROUP BY 1;

VIEW v (category_id) AS SELECT p.category_id, p.id, avg(r.stars) AS rating FROM products p JOIN reviews r ON r.product_id = p.id GROUP BY p.id HAVING count(*) >= 3;
SELECT * FROM v WHERE category_id = 1 ORDER BY rating DESC LIMIT 20;

VIEW v (slug) AS SELECT c.slug, p.id, p.price FROM categories c JOIN products p ON p.category_id = c.id;
SELECT * FROM v WHERE slug = 'a' ORDER BY price LIMIT 20;

VIEW v (parent_id) AS SELECT c.parent_id, p.id, p.price FROM categories c JOIN products p ON p.category_id = c.id;
SELECT * FROM v WHERE parent_id = 0 ORDER BY price LIMIT 20;

VIEW v (category_id) AS SELECT category_id, brand_id, count(*), min(price), max(price), min(price * (100 - discount)) AS sale FROM products WHERE listed GROUP BY 1, 2;
SELECT * FROM v WHERE category_id = 1;

VIEW v (product_id) AS SELECT product_id, stars, count(*) AS n, 100 * count(*) / sum(count(*)) OVER (PARTITION BY product_id) AS share FROM reviews GROUP BY 1, 2;
SELECT * FROM v WHERE product_id = 1;

VIEW v (product_id) AS SELECT r.product_id, r.id, r.stars, c.name, count(h.customer_id) AS votes FROM reviews r JOIN customers c ON c.id = r.customer_id LEFT JOIN helpful h ON h.review_id = r.id GROUP BY r.id, c.id;
SELECT * FROM v WHERE product_id = 1 ORDER BY id DESC LIMIT 20;
SELECT * FROM v WHERE product_id = 1 ORDER BY votes DESC, id DESC LIMIT 20;

VIEW v (product_id) AS SELECT r.product_id, r.id, EXISTS (SELECT FROM orders o JOIN items i ON i.order_id = o.id WHERE o.customer_id = r.customer_id AND i.product_id = r.product_id) AS verified FROM reviews r;
SELECT * FROM v WHERE product_id = 1 ORDER BY id DESC LIMIT 20;

VIEW v (customer_id) AS SELECT o.customer_id, o.id, o.placed, sum(i.quantity * i.price) AS total, count(*) AS lines FROM orders o JOIN items i ON i.order_id = o.id GROUP BY o.id;
SELECT * FROM v WHERE customer_id = 1 ORDER BY placed DESC LIMIT 20;

VIEW v (customer_id) AS SELECT o.customer_id, o.id, o.placed, json_agg(json_build_object('name', p.name, 'n', i.quantity)) AS lines FROM orders o JOIN items i ON i.order_id = o.id JOIN products p ON p.id = i.product_id GROUP BY o.id;
SELECT * FROM v WHERE customer_id = 1 ORDER BY placed DESC LIMIT 20;

VIEW v (customer_id) AS SELECT o.customer_id, o.id, o.placed, sum(i.quantity * p.price) AS total FROM orders o JOIN items i ON i.order_id = o.id JOIN products p ON p.id = i.product_id GROUP BY o.id;
SELECT * FROM v WHERE customer_id = 1 ORDER BY placed DESC LIMIT 20;

VIEW v (id) AS SELECT c.id, c.name, count(DISTINCT o.id) AS orders, sum(i.quantity * i.price) AS spent, max(o.placed) AS last FROM customers c LEFT JOIN orders o ON o.customer_id = c.id LEFT JOIN items i ON i.order_id = o.id GROUP BY c.id;
SELECT * FROM v WHERE id = 1;

VIEW v (product_id) AS SELECT i.product_id, sum(i.quantity) AS sold, max(o.placed) AS last FROM items i JOIN orders o ON o.id = i.order_id WHERE o.status = 'paid' GROUP BY 1;
SELECT * FROM v WHERE product_id = 1;

VIEW v (category_id) AS SELECT * FROM (SELECT p.category_id, p.id, p.name, sum(i.quantity) AS sold, rank() OVER (PARTITION BY p.category_id ORDER BY sum(i.quantity) DESC, p.id) AS n FROM products p JOIN items i ON i.product_id = p.id JOIN orders o ON o.id = i.order_id WHERE o.status = 'paid' GROUP BY p.id) t WHERE n <= 10;
SELECT * FROM v WHERE category_id = 1;

VIEW v (brand_id) AS SELECT p.brand_id, o.placed::date AS day, sum(i.quantity * i.price) AS revenue, count(DISTINCT o.id) AS orders FROM items i JOIN orders o ON o.id = i.order_id JOIN products p ON p.id = i.product_id GROUP BY 1, 2;
SELECT * FROM v WHERE brand_id = 1 ORDER BY day DESC LIMIT 30;

VIEW v (brand_id) AS SELECT p.brand_id, o.id, o.placed, p.name FROM items i JOIN orders o ON o.id = i.order_id JOIN products p ON p.id = i.product_id;
SELECT * FROM v WHERE brand_id = 1 ORDER BY placed DESC LIMIT 20;

VIEW v (brand_id) AS SELECT p.brand_id, avg(r.stars) AS rating, count(*) FROM products p JOIN reviews r ON r.product_id = p.id GROUP BY 1;
SELECT * FROM v WHERE brand_id = 1;

VIEW v (id) AS SELECT p.id, o.id AS other, o.price FROM products p JOIN products o ON o.category_id = p.category_id AND o.id <> p.id;
SELECT * FROM v WHERE id = 1 ORDER BY price LIMIT 10;

VIEW v (product_id) AS SELECT a.product_id, b.product_id AS other, count(*) AS together FROM items a JOIN items b ON b.order_id = a.order_id AND b.product_id <> a.product_id GROUP BY 1, 2;
SELECT * FROM v WHERE product_id = 1 ORDER BY together DESC LIMIT 10;

VIEW v (brand_id) AS SELECT p.brand_id, p.id, sum(s.quantity) AS units FROM products p JOIN stock s ON s.product_id = p.id GROUP BY p.id HAVING sum(s.quantity) < 3;
SELECT * FROM v WHERE brand_id = 1 ORDER BY units, id LIMIT 20;

VIEW v () AS SELECT c.id, c.name, sum(i.quantity * i.price) AS spent FROM customers c JOIN orders o ON o.customer_id = c.id JOIN items i ON i.order_id = o.id GROUP BY c.id ORDER BY spent DESC LIMIT 10;
SELECT * FROM v;

VIEW v () AS SELECT c.slug, p.name, p.price FROM categories c, LATERAL (SELECT * FROM products WHERE category_id = c.id ORDER BY price DESC LIMIT 3) p;
SELECT * FROM v;

VIEW v () AS SELECT c.country, count(*) AS orders FROM orders o JOIN customers c ON c.id = o.customer_id GROUP BY 1;
SELECT * FROM v;

VIEW cheapest (product_id) AS SELECT i.product_id, min(i.price) AS low, count(*) AS n, min(CASE WHEN i.quantity > 1 THEN i.price END) AS bulk FROM items i JOIN orders o ON o.id = i.order_id WHERE o.status = 'paid' GROUP BY 1;
VIEW v (category_id) AS SELECT p.category_id, p.id, p.name, c.low FROM products p JOIN cheapest c ON c.product_id = p.id;
SELECT * FROM v WHERE category_id = 1 ORDER BY low, id LIMIT 20;

VIEW v (country) AS SELECT c.country, c.id, max(o.placed) AS last FROM customers c JOIN orders o ON o.customer_id = c.id JOIN items i ON i.order_id = o.id WHERE i.quantity > 1 GROUP BY c.id;
SELECT * FROM v WHERE country = 'k1' ORDER BY last DESC, id LIMIT 20;

VIEW v (category_id) AS SELECT p.category_id, p.id, max(t.n) AS most FROM products p JOIN (SELECT product_id, stars, count(*) AS n FROM reviews GROUP BY 1, 2) t ON t.product_id = p.id GROUP BY p.id;
SELECT * FROM v WHERE category_id = 1 ORDER BY most DESC, id LIMIT 20;
