CREATE TYPE state AS ENUM ('open', 'paid');
CREATE TABLE orders (id serial PRIMARY KEY, state state NOT NULL DEFAULT 'open', cents int);
INSERT INTO orders (cents) VALUES (100), (250);
