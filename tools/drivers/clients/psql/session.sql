\set VERBOSITY sqlstate
\set QUIET on
\set schema `echo "$SCHEMA"`
:schema
\set QUIET off
INSERT INTO public.stories (id, title, tags) VALUES (1, 'first', '{a,"b c"}'), (2, 'second', NULL) RETURNING id, title, tags, price;
COPY votes FROM STDIN;
1	10
1	11
\.
SELECT * FROM scores WHERE id = 1;
BEGIN;
INSERT INTO votes VALUES (2, 10);
SAVEPOINT before;
INSERT INTO votes VALUES (2, 10);
SELECT 1;
ROLLBACK TO before;
SELECT * FROM scores WHERE id = 2;
COMMIT;
TABLE totals;
\copy (SELECT * FROM scores ORDER BY id) TO STDOUT CSV HEADER
SELECT id, score FROM scores WHERE id = 1 \gdesc
\set FETCH_COUNT 2
SELECT * FROM votes ORDER BY 1, 2;
\unset FETCH_COUNT
SET statement_timeout = '50ms';
SELECT count(*) FROM (SELECT generate_series(1, 100000000000)) AS endless;
RESET statement_timeout;
