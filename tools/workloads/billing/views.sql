CREATE MATERIALIZED VIEW customer_debts AS
SELECT customer_id, count(*) AS invoices, sum(total) AS due FROM invoices WHERE status = 'open' GROUP BY customer_id;
CREATE INDEX ON customer_debts (customer_id);

CREATE MATERIALIZED VIEW customer_usage AS
SELECT customer_id, metric, count(*) AS events, sum(units) AS units FROM events GROUP BY customer_id, metric;
CREATE INDEX ON customer_usage (customer_id);
