ALTER TABLE orders ALTER cents TYPE bigint, ADD token uuid NOT NULL DEFAULT gen_random_uuid();
CREATE FUNCTION euros(cents numeric) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT round(cents / 100, 2)';
CREATE MATERIALIZED VIEW totals AS SELECT state, euros(sum(cents)) FROM orders GROUP BY state;
CREATE VIEW unpaid AS SELECT * FROM orders WHERE state = 'open';
ALTER TABLE orders ADD details jsonb NOT NULL DEFAULT '{}';
CREATE INDEX ON orders USING gin (details);
