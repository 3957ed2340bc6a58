"""A query that claims one job also locks jobs that it does not return, so nobody unlocks them. With CONTROL=1 it is a plain query."""
import os

import lab

CLAIM = "SELECT id FROM %s WHERE pg_try_advisory_lock(id)"
# Each with the number of locks that PostgreSQL takes.
QUERIES = [(f"({CLAIM % 'urgent'} LIMIT 1) UNION ALL ({CLAIM % 'jobs'} LIMIT 1) LIMIT 1", 1),
           (("WITH RECURSIVE r (id, is_mine) AS (SELECT 0, false UNION ALL SELECT j, pg_try_advisory_lock(j) FROM "
            "(SELECT (SELECT id FROM jobs WHERE id > r.id ORDER BY id LIMIT 1) j FROM r WHERE id IS NOT NULL LIMIT 1) n) SELECT id FROM r WHERE is_mine LIMIT 1"), 1),
           (f"WITH mine AS ({CLAIM % 'jobs'}) SELECT (SELECT id FROM mine LIMIT 1), (SELECT id + 1 FROM mine LIMIT 1)", 1)]


def attack(cluster):
    db = cluster.connect()
    lab.run(db, "CREATE TABLE urgent (id int PRIMARY KEY)", "INSERT INTO urgent VALUES (1)", "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (2), (3), (4)")
    for query, wanted in [(f"{CLAIM % 'jobs'} LIMIT 2", 2)] if os.environ.get("CONTROL") else QUERIES:
        error = lab.attempt(db, "SELECT pg_advisory_unlock_all()", query)
        assert not error or error.sqlstate == "0A000", error
        [(held,)] = lab.run(db, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")
        if held > wanted:
            yield f"{held} locks for {wanted}: {query}"


lab.main(attack, workers=1)
