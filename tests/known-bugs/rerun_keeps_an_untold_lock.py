"""A query that is run again for lack of memory, and then makes fewer calls, keeps an advisory lock that it does not report."""
import time

import psycopg
from lab import main, meanwhile, run


def attack(cluster):
    run(cluster.connect(), "CREATE TABLE j (id int PRIMARY KEY, body text)", "INSERT INTO j SELECT n, repeat('x', 1000) || n FROM generate_series(1, 3000) n")
    end = time.time() + 15

    def session(key):
        db, untold = cluster.connect(), 0
        while time.time() < end:
            try:
                told = run(db, f"""SELECT max(got), max(work) FROM (SELECT CASE WHEN random() < 0.5 THEN pg_try_advisory_lock({key})::int END got, 0 AS work
                    UNION ALL SELECT NULL, count(DISTINCT body || 1) FROM j) x""")[0][0]
                untold += run(db, f"SELECT pg_advisory_unlock({key})")[0][0] and not told
            except psycopg.Error as error:
                assert error.sqlstate in ("53200", "57P03"), error
            run(db, "SELECT pg_advisory_unlock_all()")
        return untold

    sessions = [meanwhile(lambda key=key: session(key)) for key in range(14)]
    if untold := sum(wait() for wait in sessions):
        yield f"{untold} queries said that they had taken no lock, and held one"


main(attack, memory="128MiB", workers=1, threads=2)
