-- Payments between accounts, with direct messages, and the readings of meters. Account 1 and meter 1 have most rows.
CREATE TABLE accounts (id bigint PRIMARY KEY, owner_id bigint NOT NULL, name text NOT NULL, currency text NOT NULL, opening numeric NOT NULL);
CREATE TABLE transfers (id bigint PRIMARY KEY, from_id bigint NOT NULL REFERENCES accounts, to_id bigint NOT NULL REFERENCES accounts, amount numeric(12, 2) NOT NULL, state text NOT NULL, at timestamptz NOT NULL, meta jsonb NOT NULL);
CREATE TABLE invoices (id bigint PRIMARY KEY, account_id bigint NOT NULL, total numeric NOT NULL, due date NOT NULL, tags text[] NOT NULL);
CREATE TABLE payments (id bigint PRIMARY KEY, invoice_id bigint NOT NULL, amount numeric NOT NULL);
CREATE TABLE rates (currency text, day date, rate numeric NOT NULL, PRIMARY KEY (currency, day));
CREATE TABLE meters (id bigint PRIMARY KEY, account_id bigint NOT NULL, serial text NOT NULL UNIQUE, most float8 NOT NULL);
CREATE TABLE readings (serial text, at timestamptz, value float8 NOT NULL, PRIMARY KEY (serial, at));
INSERT INTO accounts SELECT g, (g + 1) / 2, 'a' || g, 'eur', 10 FROM series;
INSERT INTO transfers SELECT g, CASE WHEN g % 2 = 0 THEN 1 ELSE g % 5 + 2 END, CASE WHEN g % 2 = 0 THEN g % 5 + 2 ELSE 1 END, g % 90 + 1, CASE WHEN g < 9 THEN 'held' ELSE 'done' END, timestamptz '2020-01-01' + g * interval '1 hour', jsonb_build_object('ref', 'r' || g, 'kind', 'k' || g % 3) FROM generate_series(1, $N * 2) g;
INSERT INTO invoices SELECT g, 1, 100, date '2020-01-01' + g, ARRAY['t' || g % 3, 'all'] FROM series;
INSERT INTO payments SELECT g, g, CASE WHEN g > $N - 15 THEN 40 ELSE 100 END FROM series;
INSERT INTO rates SELECT 'eur', date '2019-12-01' + g, 1 + g % 7 FROM series;
INSERT INTO meters SELECT g, (g + 2) / 3, 's' || g, 95 FROM series;
INSERT INTO readings SELECT 's' || g % 3 + 1, timestamptz '2020-01-01' + g * interval '10 min', g * 7 % 100 FROM generate_series(1, $N * 3) g;

VIEW v (id) AS SELECT a.id, a.opening + coalesce((SELECT sum(amount) FROM transfers WHERE to_id = a.id AND state = 'done'), 0) - coalesce((SELECT sum(amount) FROM transfers WHERE from_id = a.id), 0) AS balance FROM accounts a;
SELECT * FROM v WHERE id = 1;

VIEW v (id) AS SELECT a.id, sum(CASE WHEN t.to_id = a.id THEN t.amount ELSE -t.amount END) AS balance FROM accounts a JOIN transfers t ON t.to_id = a.id OR t.from_id = a.id GROUP BY a.id;
SELECT * FROM v WHERE id = 1;

VIEW v (id) AS SELECT a.id, a.name, count(t.id), max(t.at) FROM accounts a LEFT JOIN transfers t ON a.id IN (t.from_id, t.to_id) GROUP BY a.id;
SELECT * FROM v WHERE id = 1;

VIEW v (account_id) AS SELECT a.id AS account_id, t.id, t.at, t.amount FROM accounts a JOIN transfers t ON t.to_id = a.id OR t.from_id = a.id;
SELECT * FROM v WHERE account_id = 1 ORDER BY at DESC LIMIT 20;

VIEW v (account_id) AS SELECT a.id AS account_id, t.id, t.at, t.amount FROM accounts a JOIN transfers t ON a.id IN (t.from_id, t.to_id);
SELECT * FROM v WHERE account_id = 1 ORDER BY at DESC LIMIT 20;

VIEW v (account_id) AS SELECT s.account_id, t.id, t.at, s.amount FROM transfers t CROSS JOIN LATERAL (VALUES (t.from_id, -t.amount), (t.to_id, t.amount)) s (account_id, amount);
SELECT * FROM v WHERE account_id = 1 ORDER BY at DESC LIMIT 20;
SELECT sum(amount) FROM v WHERE account_id = 1;

VIEW v (account_id) AS SELECT unnest(ARRAY[from_id, to_id]) AS account_id, id, at FROM transfers;
SELECT * FROM v WHERE account_id = 1 ORDER BY at DESC LIMIT 20;

VIEW lines (account_id) AS SELECT from_id AS account_id, to_id AS other_id, id, at, -amount AS amount FROM transfers UNION ALL SELECT to_id, from_id, id, at, amount FROM transfers;
VIEW v (account_id) AS SELECT account_id, date_trunc('day', at) AS day, sum(amount) FROM lines GROUP BY 1, 2;
VIEW peers (account_id) AS SELECT DISTINCT ON (account_id, other_id) * FROM lines ORDER BY account_id, other_id, at DESC;
VIEW owners (owner_id) AS SELECT a.owner_id, sum(l.amount) FROM accounts a JOIN lines l ON l.account_id = a.id GROUP BY 1;
SELECT * FROM v WHERE account_id = 1 ORDER BY day DESC LIMIT 7;
SELECT * FROM v WHERE account_id = 1 AND day BETWEEN '2020-01-03' AND '2020-01-09';
SELECT * FROM peers WHERE account_id = 1;
SELECT * FROM owners WHERE owner_id = 1; -- warns: aggregates

VIEW v (to_id) AS SELECT to_id, id, amount, sum(amount) OVER (PARTITION BY to_id ORDER BY id) AS balance FROM transfers;
SELECT * FROM v WHERE to_id = 1 ORDER BY id LIMIT 20; -- grows: whole partition
SELECT * FROM v WHERE to_id = 1 ORDER BY id DESC LIMIT 20; -- grows: whole partition

VIEW v (low, high) AS SELECT least(from_id, to_id) AS low, greatest(from_id, to_id) AS high, id, at FROM transfers;
SELECT * FROM v WHERE low = 1 AND high = 2 ORDER BY at DESC LIMIT 20;

VIEW v (ref) AS SELECT meta ->> 'ref' AS ref, id, amount FROM transfers;
SELECT * FROM v WHERE ref = 'r7';

VIEW v (to_id) AS SELECT to_id, meta ->> 'kind' AS kind, sum(amount), max(at) FROM transfers GROUP BY 1, 2;
SELECT * FROM v WHERE to_id = 1;

VIEW v (tag) AS SELECT unnest(tags) AS tag, id, due FROM invoices;
SELECT * FROM v WHERE tag = 't1' ORDER BY id DESC LIMIT 20; -- warns: scans

VIEW v (account_id) AS SELECT account_id, tag, count(*) FROM invoices, unnest(tags) tag GROUP BY 1, 2;
SELECT * FROM v WHERE account_id = 1; -- grows: a function

VIEW open (account_id) AS SELECT i.account_id, i.id, i.due, i.total - coalesce(sum(p.amount), 0) AS owed FROM invoices i LEFT JOIN payments p ON p.invoice_id = i.id GROUP BY i.id HAVING i.total > coalesce(sum(p.amount), 0);
VIEW v (account_id) AS SELECT account_id, count(*), sum(owed), min(due) FROM open GROUP BY 1;
SELECT * FROM open WHERE account_id = 1 ORDER BY due LIMIT 10;
SELECT * FROM open WHERE account_id = 1;
SELECT * FROM v WHERE account_id = 1;

VIEW v (to_id) AS SELECT t.to_id, t.id, t.amount * r.rate AS dollars FROM transfers t JOIN accounts a ON a.id = t.to_id JOIN LATERAL (SELECT rate FROM rates WHERE currency = a.currency AND day <= t.at::date ORDER BY day DESC LIMIT 1) r ON true;
SELECT * FROM v WHERE to_id = 1 ORDER BY id DESC LIMIT 20;

VIEW v (account_id) AS SELECT i.account_id, i.id, (SELECT rate FROM rates WHERE currency = 'eur' AND day <= i.due ORDER BY day DESC LIMIT 1) FROM invoices i;
SELECT * FROM v WHERE account_id = 1 ORDER BY id DESC LIMIT 20;

VIEW v (to_id) AS SELECT t.to_id, sum(t.amount * r.rate) FROM transfers t JOIN accounts a ON a.id = t.to_id JOIN rates r ON r.currency = a.currency AND r.day = t.at::date GROUP BY 1;
SELECT * FROM v WHERE to_id = 1; -- grows: aggregates

VIEW v (account_id) AS SELECT m.account_id, m.id, r.at, r.value FROM meters m JOIN readings r USING (serial) WHERE r.at = (SELECT max(at) FROM readings WHERE serial = m.serial);
SELECT * FROM v WHERE account_id = 1;

VIEW v (serial) AS SELECT * FROM readings r WHERE NOT EXISTS (SELECT FROM readings l WHERE l.serial = r.serial AND l.at > r.at);
SELECT * FROM v WHERE serial = 's1';

VIEW v (to_id) AS SELECT t.to_id, t.id, t.amount FROM transfers t LEFT JOIN transfers l ON l.to_id = t.to_id AND l.at > t.at WHERE l.id IS NULL;
SELECT * FROM v WHERE to_id = 1;

VIEW v (to_id) AS SELECT to_id, id, amount FROM transfers WHERE id IN (SELECT max(id) FROM transfers GROUP BY to_id, from_id);
SELECT * FROM v WHERE to_id = 1;

VIEW v (to_id) AS SELECT to_id, id, amount FROM transfers WHERE (to_id, at) IN (SELECT to_id, max(at) FROM transfers GROUP BY 1);
SELECT * FROM v WHERE to_id = 1;

VIEW v (serial) AS SELECT DISTINCT serial, first_value(value) OVER (PARTITION BY serial ORDER BY at DESC) FROM readings;
SELECT * FROM v WHERE serial = 's1';

VIEW v (serial) AS SELECT serial, at, avg(value) OVER (PARTITION BY serial ORDER BY at ROWS 5 PRECEDING) FROM readings;
SELECT * FROM v WHERE serial = 's1' ORDER BY at DESC LIMIT 20; -- grows: whole partition

VIEW v (account_id) AS SELECT m.account_id, date_trunc('hour', r.at) AS hour, avg(value), max(value) FROM meters m JOIN readings r USING (serial) GROUP BY 1, 2;
SELECT * FROM v WHERE account_id = 1 ORDER BY hour DESC LIMIT 24;

VIEW v (account_id) AS SELECT m.account_id, count(*) AS alarms FROM meters m JOIN readings r ON r.serial = m.serial AND r.value > m.most GROUP BY 1;
SELECT * FROM v WHERE account_id = 1;

VIEW v (serial) AS SELECT serial, avg(value) FROM (SELECT *, row_number() OVER (PARTITION BY serial ORDER BY at DESC) AS n FROM readings) t WHERE n <= 10 GROUP BY 1;
SELECT * FROM v WHERE serial = 's1';

VIEW v (id) AS SELECT id, dense_rank() OVER (ORDER BY due DESC) FROM invoices;
SELECT * FROM v WHERE id = 7;
