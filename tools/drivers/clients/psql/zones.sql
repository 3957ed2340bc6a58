\set VERBOSITY sqlstate
CREATE TABLE times (at timestamptz PRIMARY KEY, local timestamp DEFAULT now(), utc timestamp DEFAULT (now() AT TIME ZONE 'UTC'));
-- Around both changes of the clocks, and before there were zones.
INSERT INTO times VALUES ('2024-03-30 01:30Z'), ('2024-10-27 00:30:15Z'), ('2024-10-27 01:30:15Z'), ('2024-12-31 23:30Z'), ('1850-01-01Z'), ('infinity');
PREPARE day (timestamptz) AS SELECT $1, $1::date;
EXECUTE day('2024-06-01 23:00Z');
SET TIME ZONE 'europe/berlin';
SHOW timezone;
EXECUTE day('2024-06-01 23:00Z');
SELECT at, at::text, at::timestamp, at::date, at::time, at::date::timestamptz, at::timestamp::timestamptz, at::text::timestamptz = at FROM times ORDER BY 1;
SELECT at + interval '1 day', at + interval '24 hours', at - interval '1 month 2 days 3 hours', date_trunc('hour', at), date_trunc('day', at), date_trunc('day', at, 'Asia/Tokyo') FROM times ORDER BY at;
SELECT extract(hour FROM at), extract(epoch FROM at), extract(timezone FROM at), date_part('dow', at), to_char(at, 'DD HH24:MI TZ OF TZH TZM'), to_jsonb(at), ARRAY[at], ARRAY[at]::text, concat(at), at AT TIME ZONE 'UTC' FROM times ORDER BY at;
SELECT age(at, '2020-02-01'), at > '2024-12-31'::date, at = '2025-01-01 00:30'::timestamp FROM times WHERE isfinite(at) AND at > '2000-01-01' ORDER BY at;
SELECT make_timestamptz(2024, 7, 1, 0, 0, 0), make_timestamptz(2024, 7, 1, 0, 0, 0, 'UTC'), to_timestamp('2024-07-01', 'YYYY-MM-DD'), 'epoch'::timestamptz, '{2024-03-31 02:30,NULL}'::timestamptz[];
SELECT current_date = (now() AT TIME ZONE 'Europe/Berlin')::date AS today, localtimestamp = now() AT TIME ZONE 'Europe/Berlin' AS now;
SELECT generate_series('2024-03-30'::timestamptz, '2024-04-01', '1 day');
SELECT generate_series('2024-03-31'::timestamptz, '2024-03-31 05:00', '2 hours');
COPY times (at) FROM STDIN;
2030-07-01 12:00
\.
COPY (SELECT at, local - utc IN ('1 hour', '2 hours') FROM times WHERE at = '2030-07-01 10:00Z') TO STDOUT;
BEGIN;
SET LOCAL TIME ZONE -3.5;
SELECT current_setting('TimeZone'), min(at) FROM times;
COMMIT;
SET TIME ZONE INTERVAL '+05:45' HOUR TO MINUTE;
SELECT current_setting('TimeZone'), min(at) FROM times;
SELECT set_config('timezone', 'GMT+02:00', false);
SELECT min(at) FROM times;
SET TIME ZONE 'Mars/Olympus';
SET TIME ZONE DEFAULT;
EXECUTE day('2024-06-01 23:00Z');
