"""A managed publication makes the upstream refuse SET UNLOGGED, and a GRANT fails if it meets Weir's REPLICA IDENTITY FULL.

See journal/bugs/K31-following-can-harm-the-upstream.md.
"""
from lab import Postgres, attempt, main, run


def attack(cluster):
    with Postgres() as postgres:
        upstream = postgres.connect()
        run(upstream, "CREATE TABLE t (id int PRIMARY KEY)")
        run(cluster.connect(), f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url}' PUBLICATION p WITH (manage_publication)")
        if error := attempt(upstream, "ALTER TABLE t SET UNLOGGED"):
            yield f"the upstream refuses its own migration: {error.diag.message_primary}"
        grants = ["GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC"] * 20
        for n in range(50):
            if error := attempt(upstream, f"CREATE TABLE keyless{n} (n int)", *grants):
                yield f"the upstream's GRANT fails: {error.diag.message_primary}"
                return


main(attack, workers=1)
