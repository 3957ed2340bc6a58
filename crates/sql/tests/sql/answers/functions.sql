SELECT to_char(t, 'HH24:MI:SS.FF3'), to_char(t, 'HH12:MI P.M.'), to_char(t, 'TMMonth'), to_char(t, 'Y,YYY IYY IDDD A.D. RM "a\"d"') FROM (SELECT timestamp '2020-03-04 05:06:07.89') s (t);
SELECT to_timestamp('1:00 P.M.', 'HH12:MI P.M.')::time, to_timestamp('2020-01-01 07.25', 'YYYY-MM-DD SS.FF2'), to_date('44 B.C.', 'YYYY B.C.');
SELECT make_timestamptz(2020, 1, 1, 12, 0, 0, '+02:00'), '10001-07-10 12:00 Europe/Helsinki'::timestamptz;
SELECT '12:00 Europe/Oslo'::time;
SELECT '2020-01-02 03:04 IST'::timestamptz, '2020.002'::date, '20200102T030405'::timestamp, interval '1 cent 2 decs', interval '1 day ago';
SELECT ('[1,2]'::jsonb)['1'], ('7'::jsonb)[0], ('{"1": 2}'::jsonb)[1], ('[[1,2]]'::jsonb)[0][-1];
SELECT 'abc' SIMILAR TO 'a#"b#"c' ESCAPE '#', regexp_replace('baac', 'a*', 'X', 'g'), 'É' ~* 'é', 'a.b' ~ '***=.', regexp_like(E'a\nb', 'a.b', 'p');
SELECT quote_ident('numeric'), format('%I', 'left'), 'x'::void, decode('MTIz/A+=', 'base64');
SELECT to_char(5, 'FM9.'), scale(10.0 ^ -2147483647), 1e23::float8, to_char(0.1::real, '0.99999999');
SELECT count(DISTINCT '1'::json);
SELECT generate_series(date '2020-01-01', '2020-01-02', interval '1 day');
SELECT 2 = ANY ('1 2'::int2vector::int2[]), cardinality('1 2'::int2vector), '1 2'::int2vector::int2[] @> '{2}', unnest('1 2'::int2vector::int2[]);
SELECT to_regtype('int'), to_regtype('INTEGER'), to_regtype('char'), to_regtype('"char"'), to_regtype('"int4"'), to_regtype('no_such'), pg_size_pretty(123456::numeric);
SELECT generate_series('1', '2');
SELECT unnest('{1}');
-- Of the matches that start at one place, the longest wins.
SELECT substring('1234.56' from '\d+|\d+\.\d+'), regexp_replace('http https', 'http|https', 'x', 'g'), regexp_count('abab', 'a|ab|b');
SELECT regexp_match('abcd é', '(a|ab)(c|bcd)?'), regexp_match('xabc', 'a?(abc)?'), regexp_split_to_array('a<=b<c', '<|<='), regexp_substr('aé b', 'a|aé\Y|aé b\y');
-- Each group, from left to right, takes the most that leaves a match for the rest.
SELECT regexp_replace('Mrs Smith', '^(Mr|Mrs)\s*(.*)', '\2'), regexp_match('12 mins', '(\d+) (m|min|mins)(.*)'), substring('https://é' from '^(http|https).*');
SELECT regexp_match('abcd', '(?:a|ab)(?:c|bcd)?(.*)'), regexp_match('aab', '(a*)(ab)?(b*)'), regexp_match('ab b', '((a)|(a|ab)\M)(.*)'), regexp_replace('ab ab', '(a|ab)(b?)', '<\1>', 'g');
SELECT regexp_match('abab', '(a|b|ab)*'), regexp_match('abab', '(a|b|ab)+'), regexp_match('abcd', '(a|ab|c|d|bcd){0,2}'), regexp_match('b', '(a*)*(b)(c)?'), regexp_match('ab', '((a)|b)*'), regexp_match('ab', 'a(b){0}');
