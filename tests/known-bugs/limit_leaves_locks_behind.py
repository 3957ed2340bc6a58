"""A query that claims one job also locks jobs that it does not return, so nobody unlocks them. With CONTROL=1 it is a plain query."""
import os

import lab

CLAIM = "SELECT id FROM %s WHERE pg_try_advisory_lock(id)"
QUERIES = [f"({CLAIM % 'urgent'} LIMIT 1) UNION ALL ({CLAIM % 'jobs'} LIMIT 1) LIMIT 1",
           f"WITH mine AS ({CLAIM % 'jobs'}) SELECT (SELECT id FROM mine LIMIT 1), (SELECT id + 1 FROM mine LIMIT 1)"]


def attack(cluster):
    db = cluster.connect()
    lab.run(db, "CREATE TABLE urgent (id int PRIMARY KEY)", "INSERT INTO urgent VALUES (1)", "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (2), (3), (4)")
    for query in [f"{CLAIM % 'jobs'} LIMIT 1"] if os.environ.get("CONTROL") else QUERIES:
        [(held,)] = lab.run(db, "SELECT pg_advisory_unlock_all()", query, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")
        if held != 1:
            yield f"{query} took {held} locks"


lab.main(attack, workers=1)
