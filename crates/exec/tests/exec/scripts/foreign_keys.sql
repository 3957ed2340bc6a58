CREATE TABLE parent (id int PRIMARY KEY, code text UNIQUE);
CREATE TABLE plain (id int PRIMARY KEY, parent_id int REFERENCES parent);
CREATE TABLE held (id int PRIMARY KEY, code text REFERENCES parent (code) ON DELETE RESTRICT ON UPDATE RESTRICT);
CREATE TABLE owned (id int PRIMARY KEY, parent_id smallint REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE leaf (id int PRIMARY KEY, owned_id int REFERENCES owned ON DELETE SET NULL);
CREATE TABLE spare (id int PRIMARY KEY, parent_id int DEFAULT 9 REFERENCES parent ON DELETE SET DEFAULT);
INSERT INTO parent SELECT g, 'c' || g FROM generate_series(1, 9) g;
INSERT INTO plain VALUES (1, 1), (2, NULL);
INSERT INTO plain VALUES (3, 99);
UPDATE plain SET parent_id = 99 WHERE id = 1;
INSERT INTO plain VALUES (1, 99) ON CONFLICT DO NOTHING;
INSERT INTO plain VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET parent_id = 98;
DELETE FROM parent WHERE id = 1;
UPDATE parent SET id = 11 WHERE id = 1;
UPDATE parent SET code = 'other' WHERE id = 1;
INSERT INTO held VALUES (1, 'c2');
DELETE FROM parent WHERE id = 2;
UPDATE parent SET code = NULL WHERE id = 2;
INSERT INTO owned VALUES (1, 3), (2, 3), (3, 4);
INSERT INTO leaf VALUES (1, 1), (2, 3);
UPDATE parent SET id = 14 WHERE id = 4;
UPDATE parent SET id = 100000 WHERE id = 14;
DELETE FROM parent WHERE id = 3;
SELECT * FROM owned;
SELECT * FROM leaf;
INSERT INTO spare VALUES (1, 5);
DELETE FROM parent WHERE id = 5;
SELECT * FROM spare;
DELETE FROM parent WHERE id = 9;
TRUNCATE parent;

-- A table that refers to itself
CREATE TABLE tree (up int REFERENCES tree ON DELETE CASCADE ON UPDATE CASCADE, id int PRIMARY KEY);
INSERT INTO tree SELECT nullif(g + 1, 101), g FROM generate_series(1, 100) g;
INSERT INTO tree VALUES (200, 200);
UPDATE tree SET id = id + 1000;
DELETE FROM tree WHERE id IN (1095, 1200);
SELECT * FROM tree;
CREATE TABLE chain (id int PRIMARY KEY, up int REFERENCES chain);
INSERT INTO chain VALUES (1, NULL), (2, 1), (3, 2);
DELETE FROM chain WHERE id = 2;
DELETE FROM chain WHERE id >= 2;

-- Two columns, written in another order than the key's
CREATE TABLE pair (a int, b text, PRIMARY KEY (a, b));
CREATE TABLE half (id int PRIMARY KEY, y text, x int, FOREIGN KEY (y, x) REFERENCES pair (b, a) ON DELETE CASCADE);
INSERT INTO pair VALUES (1, 'a'), (1, 'b'), (2, 'a');
INSERT INTO half VALUES (1, 'a', 1), (2, 'b', 1), (3, 'a', 2), (4, 'z', NULL);
DELETE FROM pair WHERE (a, b) IN ((1, 'b'), (2, 'a'));
SELECT * FROM half;

BEGIN;
INSERT INTO parent VALUES (50);
INSERT INTO plain VALUES (50, 50);
SAVEPOINT before;
DELETE FROM parent WHERE id = 50;
ROLLBACK TO before;
DELETE FROM plain WHERE parent_id = 1;
DELETE FROM parent WHERE id = 1;
INSERT INTO plain VALUES (51, 1);
ROLLBACK;

CREATE TABLE bad (id int PRIMARY KEY, p text REFERENCES parent);
CREATE TABLE bad (id int PRIMARY KEY, p int REFERENCES nowhere);
CREATE TABLE bad (id int PRIMARY KEY, p int REFERENCES plain (parent_id));
CREATE TABLE bad (id int PRIMARY KEY, p int REFERENCES pair);
DROP TABLE parent;
ALTER TABLE parent DROP CONSTRAINT parent_code_key;
ALTER TABLE parent DROP COLUMN code;
DROP TABLE owned, leaf;
DROP TABLE parent CASCADE;
INSERT INTO plain VALUES (60, 60);

-- A cascade stores a key as an assignment would, and follows a change in its spelling.
CREATE TABLE moments (at timestamp PRIMARY KEY);
CREATE TABLE alarms (id int PRIMARY KEY, at timestamp(0) REFERENCES moments ON UPDATE CASCADE);
INSERT INTO moments VALUES ('2020-01-01 10:00'), ('2020-01-01 12:00');
INSERT INTO alarms VALUES (1, '2020-01-01 10:00');
UPDATE moments SET at = '2020-01-01 11:00:00.25' WHERE at = '2020-01-01 10:00';
UPDATE moments SET at = '2020-01-01 12:00:00.25' WHERE at = '2020-01-01 10:00';
SELECT * FROM alarms;
CREATE TABLE amounts (n numeric PRIMARY KEY);
CREATE TABLE payments (id int PRIMARY KEY, n numeric REFERENCES amounts ON UPDATE CASCADE, short numeric(4, 1) REFERENCES amounts ON UPDATE CASCADE, plain numeric REFERENCES amounts, cleared numeric REFERENCES amounts ON UPDATE SET NULL, held numeric REFERENCES amounts ON UPDATE RESTRICT);
INSERT INTO amounts VALUES (1.0), (2.0);
INSERT INTO payments VALUES (1, 1.0, 1.0, 1.0, 1.0, 2.0);
UPDATE amounts SET n = 1.00 WHERE n = 1;
UPDATE amounts SET n = 2.00 WHERE n = 2;
UPDATE amounts SET n = n;
SELECT * FROM payments;

-- Keys act in the order in which they were written, and the rows of a cascade wait for the rest.
CREATE TABLE root (id int PRIMARY KEY);
CREATE TABLE forbids_first (id int PRIMARY KEY, a int, FOREIGN KEY (a) REFERENCES root, b int REFERENCES root ON DELETE CASCADE);
CREATE TABLE deletes_first (id int PRIMARY KEY, a int REFERENCES root ON DELETE CASCADE, b int REFERENCES root ON DELETE RESTRICT);
CREATE TABLE middle (id int PRIMARY KEY REFERENCES root ON DELETE CASCADE);
CREATE TABLE bottom (id int PRIMARY KEY REFERENCES middle ON DELETE CASCADE, a int REFERENCES root);
INSERT INTO root SELECT generate_series(1, 3);
INSERT INTO forbids_first VALUES (1, 1, 1);
INSERT INTO deletes_first VALUES (1, 2, 2);
INSERT INTO middle VALUES (3);
INSERT INTO bottom VALUES (3, 3);
DELETE FROM root WHERE id = 1;
DELETE FROM root WHERE id = 2;
DELETE FROM root WHERE id = 3;
SELECT * FROM root;

-- A default is set by one cascade before a longer one deletes the row, whichever parent goes first.
CREATE TABLE top (id int PRIMARY KEY, up int);
CREATE TABLE side (id int PRIMARY KEY, up int NOT NULL);
INSERT INTO top SELECT g, g % 2 FROM generate_series(0, 3) g;
INSERT INTO side VALUES (1, 1), (3, 1), (5, 3);
ALTER TABLE side ADD FOREIGN KEY (up) REFERENCES top ON DELETE CASCADE;
ALTER TABLE top ADD FOREIGN KEY (up) REFERENCES top ON DELETE CASCADE;
ALTER TABLE side ADD FOREIGN KEY (up) REFERENCES side ON DELETE SET DEFAULT;
DELETE FROM top WHERE id < 2;
