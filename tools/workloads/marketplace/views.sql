-- Each view is followed by an index on the columns that it is read by.
-- On PostgreSQL, run.py makes them plain views and leaves those indexes out.

-- The catalogue

CREATE MATERIALIZED VIEW product_ratings AS
  SELECT product_id, count(*) AS reviews, round(avg(rating), 2) AS stars,
         count(*) FILTER (WHERE rating = 5) AS five, count(*) FILTER (WHERE rating = 4) AS four,
         count(*) FILTER (WHERE rating = 3) AS three, count(*) FILTER (WHERE rating = 2) AS two,
         count(*) FILTER (WHERE rating = 1) AS one
  FROM reviews
  GROUP BY product_id;
CREATE INDEX ON product_ratings (product_id);

CREATE MATERIALIZED VIEW lowest_prices AS
  SELECT o.product_id, min(o.price) AS lowest_price, count(*) AS offers,
         min(CASE WHEN o.condition = 'used' THEN o.price END) AS lowest_used_price
  FROM offers o
  JOIN sellers s ON s.id = o.seller_id
  WHERE o.stock > 0 AND NOT s.on_vacation
  GROUP BY o.product_id;
CREATE INDEX ON lowest_prices (product_id);

CREATE MATERIALIZED VIEW product_page AS
  SELECT p.id, p.title, p.description, c.name AS category, r.stars, coalesce(r.reviews, 0) AS reviews,
         l.lowest_price, coalesce(l.offers, 0) AS offers
  FROM products p
  JOIN categories c ON c.id = p.category_id
  LEFT JOIN product_ratings r ON r.product_id = p.id
  LEFT JOIN lowest_prices l ON l.product_id = p.id;
CREATE INDEX ON product_page (id);

CREATE MATERIALIZED VIEW buy_box AS
  SELECT DISTINCT ON (o.product_id) o.product_id, o.id AS offer_id, o.price, s.shop_name
  FROM offers o
  JOIN sellers s ON s.id = o.seller_id
  WHERE o.stock > 0 AND o.condition = 'new' AND NOT s.on_vacation
  ORDER BY o.product_id, o.price, o.id;
CREATE INDEX ON buy_box (product_id);

CREATE MATERIALIZED VIEW product_reviews AS
  SELECT r.product_id, r.user_id, u.name AS author, r.rating, r.body, r.created_at,
         EXISTS (SELECT 1 FROM orders o JOIN order_items i ON i.order_id = o.id
                 WHERE o.buyer_id = r.user_id AND i.product_id = r.product_id) AS verified_purchase
  FROM reviews r
  JOIN users u ON u.id = r.user_id
  WHERE r.body IS NOT NULL;
CREATE INDEX ON product_reviews (product_id);
CREATE INDEX ON product_reviews (user_id);

CREATE MATERIALIZED VIEW product_buyers AS
  SELECT i.product_id, count(DISTINCT o.buyer_id) AS buyers, max(o.placed_at) AS last_bought_at
  FROM order_items i
  JOIN orders o ON o.id = i.order_id
  WHERE o.status <> 'cancelled'
  GROUP BY i.product_id;
CREATE INDEX ON product_buyers (product_id);

CREATE MATERIALIZED VIEW bought_together AS
  SELECT a.product_id, b.product_id AS other_id, p.title, count(*) AS times
  FROM order_items a
  JOIN order_items b ON b.order_id = a.order_id AND b.product_id <> a.product_id
  JOIN products p ON p.id = b.product_id
  GROUP BY a.product_id, b.product_id, p.title;
CREATE INDEX ON bought_together (product_id);

CREATE MATERIALIZED VIEW category_listing AS
  SELECT p.category_id, p.id AS product_id, p.title, p.created_at, l.lowest_price, r.stars
  FROM products p
  JOIN lowest_prices l ON l.product_id = p.id
  LEFT JOIN product_ratings r ON r.product_id = p.id;
CREATE INDEX ON category_listing (category_id);

CREATE MATERIALIZED VIEW best_sellers AS
  WITH sales AS (
    SELECT p.category_id, p.id AS product_id, p.title, sum(i.quantity) AS units
    FROM products p
    JOIN order_items i ON i.product_id = p.id
    JOIN orders o ON o.id = i.order_id
    WHERE o.status <> 'cancelled'
    GROUP BY p.id
  ), ranked AS (
    SELECT *, row_number() OVER (PARTITION BY category_id ORDER BY units DESC, product_id) AS place FROM sales
  )
  SELECT * FROM ranked WHERE place <= 20;
CREATE INDEX ON best_sellers (category_id);

CREATE MATERIALIZED VIEW trending AS
  SELECT p.id AS product_id, p.title, sum(i.quantity) AS units
  FROM orders o
  JOIN order_items i ON i.order_id = o.id
  JOIN products p ON p.id = i.product_id
  WHERE o.placed_at > now() - interval '1 hour' AND o.status <> 'cancelled'
  GROUP BY p.id, p.title
  ORDER BY units DESC, p.id
  LIMIT 50;

-- Buyers

CREATE MATERIALIZED VIEW home_feed AS
  SELECT f.user_id, o.id AS offer_id, p.title, o.price, s.shop_name, o.listed_at
  FROM follows f
  JOIN sellers s ON s.id = f.seller_id
  JOIN offers o ON o.seller_id = s.id
  JOIN products p ON p.id = o.product_id
  WHERE o.stock > 0 AND NOT s.on_vacation AND o.listed_at > now() - interval '14 days';
CREATE INDEX ON home_feed (user_id);

CREATE MATERIALIZED VIEW cart AS
  SELECT c.user_id, c.offer_id, p.title, s.shop_name, c.quantity, o.price,
         c.quantity * o.price AS line_total, o.stock >= c.quantity AS available, c.added_at
  FROM cart_items c
  JOIN offers o ON o.id = c.offer_id
  JOIN products p ON p.id = o.product_id
  JOIN sellers s ON s.id = o.seller_id;
CREATE INDEX ON cart (user_id);

CREATE MATERIALIZED VIEW cart_totals AS
  SELECT user_id, sum(quantity) AS items, sum(line_total) AS subtotal, bool_and(available) AS can_check_out
  FROM cart
  GROUP BY user_id;
CREATE INDEX ON cart_totals (user_id);

CREATE MATERIALIZED VIEW order_history AS
  SELECT o.buyer_id, o.id AS order_id, o.placed_at, o.status, sum(i.quantity * i.unit_price) AS total,
         string_agg(p.title, ', ' ORDER BY p.title) AS titles
  FROM orders o
  JOIN order_items i ON i.order_id = o.id
  JOIN products p ON p.id = i.product_id
  GROUP BY o.id;
CREATE INDEX ON order_history (buyer_id);

CREATE MATERIALIZED VIEW order_details AS
  SELECT o.id, o.status, o.placed_at, u.name AS buyer,
         (SELECT jsonb_agg(jsonb_build_object('title', p.title, 'shop', s.shop_name,
                                              'quantity', i.quantity, 'price', i.unit_price)
                           ORDER BY i.product_id, i.seller_id)
          FROM order_items i
          JOIN products p ON p.id = i.product_id
          JOIN sellers s ON s.id = i.seller_id
          WHERE i.order_id = o.id) AS items
  FROM orders o
  JOIN users u ON u.id = o.buyer_id;
CREATE INDEX ON order_details (id);

CREATE MATERIALIZED VIEW awaiting_review AS
  SELECT o.buyer_id, p.id AS product_id, p.title, max(o.placed_at) AS bought_at
  FROM orders o, order_items i, products p
  WHERE i.order_id = o.id AND p.id = i.product_id AND o.status = 'delivered'
    AND NOT EXISTS (SELECT 1 FROM reviews r WHERE r.product_id = p.id AND r.user_id = o.buyer_id)
  GROUP BY o.buyer_id, p.id, p.title;
CREATE INDEX ON awaiting_review (buyer_id);

-- Messages

CREATE MATERIALIZED VIEW unread_counts AS
  SELECT recipient_id AS user_id, count(*) AS unread
  FROM messages
  WHERE read_at IS NULL
  GROUP BY recipient_id;
CREATE INDEX ON unread_counts (user_id);

CREATE MATERIALIZED VIEW inbox AS
  SELECT c.id AS conversation_id, c.buyer_id, c.seller_id, c.subject, s.shop_name,
         left(m.body, 40) AS preview, m.sent_at, m.read_at IS NULL AS unread
  FROM conversations c
  JOIN sellers s ON s.id = c.seller_id
  CROSS JOIN LATERAL (
    SELECT body, sent_at, read_at FROM messages
    WHERE conversation_id = c.id
    ORDER BY sent_at DESC, id DESC
    LIMIT 1
  ) m;
CREATE INDEX ON inbox (buyer_id);
CREATE INDEX ON inbox (seller_id);

-- Sellers

CREATE MATERIALIZED VIEW shop_page AS
  SELECT s.id, s.shop_name, s.on_vacation, u.country,
         (SELECT count(*) FROM follows f WHERE f.seller_id = s.id) AS followers,
         (SELECT count(*) FROM offers o WHERE o.seller_id = s.id AND o.stock > 0) AS listings
  FROM sellers s
  JOIN users u ON u.id = s.user_id;
CREATE INDEX ON shop_page (id);

CREATE MATERIALIZED VIEW seller_dashboard AS
  SELECT s.id AS seller_id, s.shop_name, count(DISTINCT o.id) AS orders, count(DISTINCT o.buyer_id) AS customers,
         coalesce(sum(i.quantity * i.unit_price) FILTER (WHERE o.status <> 'cancelled'), 0) AS revenue,
         sum(CASE WHEN o.status = 'paid' THEN i.quantity ELSE 0 END) AS units_to_ship
  FROM sellers s
  LEFT JOIN order_items i ON i.seller_id = s.id
  LEFT JOIN orders o ON o.id = i.order_id
  GROUP BY s.id, s.shop_name;
CREATE INDEX ON seller_dashboard (seller_id);

CREATE MATERIALIZED VIEW seller_daily_sales AS
  SELECT i.seller_id, date_trunc('day', o.placed_at) AS day, sum(i.quantity) AS units,
         sum(i.quantity * i.unit_price) AS revenue
  FROM order_items i
  JOIN orders o ON o.id = i.order_id
  WHERE o.status IN ('paid', 'shipped', 'delivered')
  GROUP BY 1, 2;
CREATE INDEX ON seller_daily_sales (seller_id);

-- What a product has sold for, shown to a seller who is choosing a price.
CREATE MATERIALIZED VIEW price_guide AS
  SELECT product_id, min(unit_price) AS low, percentile_disc(0.5) WITHIN GROUP (ORDER BY unit_price) AS median,
         max(unit_price) AS high
  FROM order_items
  GROUP BY product_id;
CREATE INDEX ON price_guide (product_id);
