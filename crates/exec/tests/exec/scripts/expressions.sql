-- The special syntax of expressions, and modifiers on their way into a table.
CREATE TABLE t (id int PRIMARY KEY, s varchar(12), c char(4), n numeric(6, 2), f float8, at timestamptz, d date, j jsonb, tags text[]);
INSERT INTO t VALUES
    (1, 'Hello, world', 'ab', 1.005, 0.5, '2021-03-14 07:30:00.25Z', '2020-02-29', '{"a": {"b": [1, 2]}, "k": "v"}', '{x,y}'),
    (2, '50%_off     ', 'abcd  ', -20, 1e10, '1999-12-31 23:59:59-08', '1970-01-01', '[1, "k", null]', '{}'),
    (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO t (id, s) VALUES (4, 'one character');
INSERT INTO t (id, n) VALUES (4, 9999.995);
INSERT INTO t (id, d) VALUES (4, 1);
INSERT INTO t (id) VALUES (2147483648);
SELECT * FROM t;
SELECT trim(both 'Hd' from s), trim(leading from s), trim(trailing 'f ' from s), position('o' in s) FROM t;
SELECT substring(s from 2 for 3), substring(s for 2), substring(s from 'w.r'), overlay(s placing '*' from 2 for 3) FROM t;
SELECT s LIKE 'H%', s NOT ILIKE 'h%', s LIKE '50#%#_%' ESCAPE '#', s SIMILAR TO '%(world|off)', s ~ '\d+' FROM t;
SELECT s LIKE ANY (ARRAY['H%', NULL]), s NOT LIKE ALL ('{H%,x}'), s ILIKE ANY ('{h%}') FROM t;
SELECT c = 'ab ', length(c), c || '|', c::text, c::varchar(1), s::char(3), id || s, s || true FROM t;
SELECT id IN (1, 2.0), id NOT IN (1, NULL), id <> ALL ('{1,3}'), id BETWEEN SYMMETRIC 2 AND 1, n IS DISTINCT FROM -20 FROM t;
SELECT CASE id WHEN 1 THEN n WHEN 2 THEN 7 END, coalesce(f, id), nullif(id, 2), greatest(n, id), (n > 0) IS NOT TRUE FROM t;
SELECT id / 2, id / 3.0, n / 7, n % 3, -n * f, 2 ^ id, round(n), round(f), n::int, power(id + 1.5, 1.8), log(greatest(abs(id), 1)) FROM t;
SELECT 1 / (id - 1) FROM t;
SELECT CASE WHEN id > 1 THEN 1 / (id - 1) END FROM t;
SELECT extract(epoch from at) / 3600, extract(dow from d), date_trunc('week', d), at AT TIME ZONE 'America/New_York', at::date FROM t;
SELECT d + 1, d - date '2000-01-01', at - d, at + '1 mon', at > d, d + interval '1 day' * id, age(at, d), to_char(d, 'Mon DD') FROM t;
SELECT make_interval(0, 0, 0, id), (id || ' days')::interval, date(at), '2020-01-01' < at FROM t;
SELECT j -> 'a' ->> 'b', j #>> '{a,b,1}', j['a']['b'][0], j ? 'k', j @> '{"k": "v"}', j - 'k', j || '{"z": 1}' FROM t;
SELECT jsonb_build_object('id', id, 'at', at, 'tags', tags), to_jsonb(n), json_build_object('b', s, 'a', id) FROM t;
SELECT tags[1], tags[2:], 'x' = ANY (tags), tags || 'z'::text, tags && '{y}', array_length(tags, 1), ARRAY[id, n], ARRAY[]::int[] FROM t;
SELECT id, jsonb_array_elements_text(j) FROM t WHERE jsonb_typeof(j) = 'array';
SELECT pg_typeof(id + 1::int8), pg_typeof(n + f), pg_typeof(coalesce(s, 'x')), pg_typeof(-2147483648), pg_typeof(1e3) FROM t;
SELECT sum(n), avg(n), avg(id), sum(f), max(c), min(s), max(at), count(DISTINCT n), bool_and(id > 0) FROM t;
SELECT string_agg(s, ', ' ORDER BY id DESC), array_agg(n ORDER BY id) FILTER (WHERE id > 1), jsonb_agg(j ORDER BY id) FROM t;
SELECT jsonb_object_agg(id, s), json_agg(id ORDER BY id), array_agg(DISTINCT id % 2) FROM t;
SELECT sum(id), avg(id), string_agg(s, ','), count(*) FROM t WHERE false;
SELECT id + s FROM t;
SELECT id = s FROM t;
SELECT lower(id) FROM t;
SELECT id = 'x' FROM t;
