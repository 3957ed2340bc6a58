"""At REPEATABLE READ, Weir's event trigger misses a table that was published after the transaction's snapshot.

See journal/bugs/K31-following-can-harm-the-upstream.md.
"""
from lab import Postgres, attempt, main, run


def attack(cluster):
    with Postgres() as postgres:
        upstream = postgres.connect()
        run(upstream, "CREATE TABLE t (id int PRIMARY KEY, n int)", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1")
        run(cluster.connect(), f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url}' PUBLICATION p WITH (manage_publication)")
        if error := attempt(upstream, "ALTER TABLE t DROP CONSTRAINT t_pkey; UPDATE t SET n = 1"):
            yield f"the upstream refuses its own write: {error}"


main(attack, workers=1)
