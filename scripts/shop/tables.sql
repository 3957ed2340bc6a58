-- A shop with 150,000 sales of four items each, for scripts/large-queries.
CREATE TABLE regions (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE nations (id int PRIMARY KEY, name text NOT NULL, region int NOT NULL REFERENCES regions);
CREATE TABLE sellers (id int PRIMARY KEY, name text NOT NULL, nation int NOT NULL REFERENCES nations, balance numeric(12, 2) NOT NULL, note text NOT NULL);
CREATE TABLE clients (id int PRIMARY KEY, name text NOT NULL, nation int NOT NULL REFERENCES nations, balance numeric(12, 2) NOT NULL, segment text NOT NULL, phone text NOT NULL);
CREATE TABLE parts (id int PRIMARY KEY, name text NOT NULL, brand text NOT NULL, kind text NOT NULL, size int NOT NULL, box text NOT NULL);
CREATE TABLE offers (part int REFERENCES parts, seller int REFERENCES sellers, stock int NOT NULL, cost numeric(12, 2) NOT NULL, PRIMARY KEY (part, seller));
CREATE TABLE sales (id int PRIMARY KEY, client int NOT NULL REFERENCES clients, state text NOT NULL, total numeric(12, 2) NOT NULL, day date NOT NULL, priority int NOT NULL, note text NOT NULL);
CREATE TABLE items (sale int REFERENCES sales, line int, part int NOT NULL REFERENCES parts, seller int NOT NULL REFERENCES sellers, quantity numeric(12, 2) NOT NULL, price numeric(12, 2) NOT NULL, discount numeric(12, 2) NOT NULL, tax numeric(12, 2) NOT NULL, flag text NOT NULL, shipped date NOT NULL, due date NOT NULL, received date NOT NULL, mode text NOT NULL, PRIMARY KEY (sale, line));
CREATE FUNCTION drawn(seed bigint, salt bigint, choices int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT ((seed * 48271 + salt * 7919) % 1000003 * ((seed * 16807 + salt * 104729) % 999983) / 7 % choices)::int';
INSERT INTO regions SELECT g, 'region ' || g FROM generate_series(0, 4) g;
INSERT INTO nations SELECT g, 'nation ' || g, g % 5 FROM generate_series(0, 24) g;
INSERT INTO sellers SELECT g, 'seller ' || g, drawn(g, 1, 25), drawn(g, 2, 1000000) / 100.0, md5(g::text) FROM generate_series(0, 999) g;
INSERT INTO clients SELECT g, 'client ' || g, drawn(g, 3, 25), drawn(g, 4, 1000000) / 100.0, 'segment ' || drawn(g, 5, 5), 10 + drawn(g, 3, 25) || '-555-' || g FROM generate_series(0, 14999) g;
INSERT INTO parts SELECT g, md5(g::text), 'brand ' || drawn(g, 6, 25), 'kind ' || drawn(g, 7, 150), 1 + drawn(g, 8, 50), 'box ' || drawn(g, 9, 40) FROM generate_series(0, 19999) g;
INSERT INTO offers SELECT g / 4, (g / 4 + g % 4 * 250) % 1000, drawn(g, 10, 10000), drawn(g, 11, 100000) / 100.0 FROM generate_series(0, 79999) g;
SELECT format($$INSERT INTO sales SELECT g, drawn(g, 12, 10000) * 3 / 2, 'state ' || drawn(g, 13, 2), drawn(g, 14, 9000000) / 100.0, date '2020-01-01' + drawn(g, 15, 2400), drawn(g, 16, 5), md5(g::text) FROM generate_series(%s, %s) g$$, first, first + 9999) FROM generate_series(0, 140000, 10000) first \gexec
SELECT format($$INSERT INTO items SELECT g / 4, mod(g, 4), drawn(g, 17, 20000), mod(drawn(g, 17, 20000) + drawn(g, 18, 4) * 250, 1000), 1 + drawn(g, 19, 50), drawn(g, 20, 9000000) / 100.0, drawn(g, 21, 11) / 100.0, drawn(g, 22, 9) / 100.0, 'flag ' || drawn(g, 23, 3), day + drawn(g, 24, 120), day + 30 + drawn(g, 25, 60), day + drawn(g, 24, 120) + drawn(g, 26, 30), 'mode ' || drawn(g, 27, 7) FROM (SELECT g, date '2020-01-01' + drawn(g / 4, 15, 2400) AS day FROM generate_series(%s, %s) g) dated$$, first, first + 9999) FROM generate_series(0, 590000, 10000) first \gexec
CREATE INDEX ON sales (client);
CREATE INDEX ON sales (day);
CREATE INDEX ON items (part);
CREATE INDEX ON offers (seller);
CREATE INDEX ON clients (nation);
CREATE INDEX ON sellers (nation);
ANALYZE;
