"""More arguments that miss an earlier `set_config` or `setval` of their query. CONTROL=1 leaves out the FROM and the second row."""
import os

import lab
import psycopg

CONTROL = bool(os.environ.get("CONTROL"))
FROM, ROWS = ("", 1) if CONTROL else ("FROM (VALUES (1)) v", 2)
CASES = [(f"set_config('session_authorization', 'r', true), set_config('a.b', current_user, true) {FROM}", "r"),
         (f"set_config('role', 'r', true), set_config('a.b', has_table_privilege('t', 'SELECT')::text, true) {FROM}", "false"),
         (f"set_config('search_path', 'pg_catalog', true), set_config('a.b', (to_regclass('t') IS NULL)::text, true) {FROM}", "true"),
         (f"generate_series(1, {ROWS}), set_config('a.b', current_setting('a.c'), true), set_config('a.c', '2', true)", str(ROWS)),
         (f"generate_series(1, {ROWS}), setval('s', nextval('q')), setval('q', 50)", 1 if CONTROL else 51)]


def attack(cluster):
    db = cluster.connect()
    lab.run(db, "CREATE ROLE r", "CREATE TABLE t (i int)", "CREATE SEQUENCE s", "CREATE SEQUENCE q", "SET a.c = '1'")
    for items, wanted in CASES:
        try:
            if (got := lab.run(db, f"SELECT {items}")[-1][1]) != wanted:
                yield f"{got} for {wanted}: SELECT {items}"
        except psycopg.Error as error:
            assert error.sqlstate == "0A000", error


lab.main(attack, workers=1)
