-- An online marketplace: many sellers make offers on one catalogue of products.
-- The application chooses the ids.

CREATE TABLE users (
  id         bigint PRIMARY KEY,
  email      text NOT NULL UNIQUE,
  name       text NOT NULL,
  country    text NOT NULL,
  created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON users (lower(email));

CREATE TABLE sellers (
  id          bigint PRIMARY KEY,
  user_id     bigint NOT NULL UNIQUE REFERENCES users,
  shop_name   text NOT NULL,
  on_vacation boolean NOT NULL DEFAULT false
);

CREATE TABLE categories (
  id        integer PRIMARY KEY,
  parent_id integer REFERENCES categories,
  name      text NOT NULL
);

CREATE TABLE products (
  id          bigint PRIMARY KEY,
  category_id integer NOT NULL REFERENCES categories,
  title       text NOT NULL,
  description text NOT NULL,
  created_at  timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON products (category_id);

CREATE TABLE offers (
  id         bigint PRIMARY KEY,
  product_id bigint NOT NULL REFERENCES products,
  seller_id  bigint NOT NULL REFERENCES sellers,
  price      numeric(10, 2) NOT NULL CHECK (price > 0),
  stock      integer NOT NULL CHECK (stock >= 0),
  condition  text NOT NULL CHECK (condition IN ('new', 'used')),
  listed_at  timestamptz NOT NULL DEFAULT now(),
  UNIQUE (product_id, seller_id)
);
CREATE INDEX ON offers (seller_id, listed_at DESC);

CREATE TABLE reviews (
  product_id bigint NOT NULL REFERENCES products,
  user_id    bigint NOT NULL REFERENCES users,
  rating     smallint NOT NULL CHECK (rating BETWEEN 1 AND 5),
  body       text,
  created_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (product_id, user_id)
);
CREATE INDEX ON reviews (product_id, created_at DESC);
CREATE INDEX ON reviews (user_id);

CREATE TABLE orders (
  id        bigint PRIMARY KEY,
  buyer_id  bigint NOT NULL REFERENCES users,
  status    text NOT NULL DEFAULT 'paid' CHECK (status IN ('paid', 'shipped', 'delivered', 'cancelled')),
  placed_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON orders (buyer_id, placed_at DESC);
CREATE INDEX ON orders (placed_at);

CREATE TABLE order_items (
  order_id   bigint NOT NULL REFERENCES orders ON DELETE CASCADE,
  product_id bigint NOT NULL REFERENCES products,
  seller_id  bigint NOT NULL REFERENCES sellers,
  quantity   integer NOT NULL CHECK (quantity > 0),
  unit_price numeric(10, 2) NOT NULL,
  PRIMARY KEY (order_id, product_id, seller_id)
);
CREATE INDEX ON order_items (product_id);
CREATE INDEX ON order_items (seller_id);

CREATE TABLE cart_items (
  user_id  bigint NOT NULL REFERENCES users,
  offer_id bigint NOT NULL REFERENCES offers ON DELETE CASCADE,
  quantity integer NOT NULL CHECK (quantity > 0),
  added_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (user_id, offer_id)
);
CREATE INDEX ON cart_items (offer_id);

CREATE TABLE follows (
  user_id   bigint NOT NULL REFERENCES users,
  seller_id bigint NOT NULL REFERENCES sellers,
  PRIMARY KEY (user_id, seller_id)
);
CREATE INDEX ON follows (seller_id);

CREATE TABLE conversations (
  id        bigint PRIMARY KEY,
  buyer_id  bigint NOT NULL REFERENCES users,
  seller_id bigint NOT NULL REFERENCES sellers,
  subject   text NOT NULL
);
CREATE INDEX ON conversations (buyer_id);
CREATE INDEX ON conversations (seller_id);

CREATE TABLE messages (
  id              bigint PRIMARY KEY,
  conversation_id bigint NOT NULL REFERENCES conversations ON DELETE CASCADE,
  sender_id       bigint NOT NULL REFERENCES users,
  recipient_id    bigint NOT NULL REFERENCES users,
  body            text NOT NULL,
  sent_at         timestamptz NOT NULL DEFAULT now(),
  read_at         timestamptz
);
CREATE INDEX ON messages (conversation_id, sent_at DESC);
CREATE INDEX ON messages (recipient_id) WHERE read_at IS NULL;
