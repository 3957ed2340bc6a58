"""Without a superuser, a managed publication gives tables REPLICA IDENTITY FULL. If one is then published with a list of columns too,
PostgreSQL refuses to update it until Weir has given it back its identity.

See journal/bugs/K31-following-can-harm-the-upstream.md.
"""
from lab import attempt, main, run
from postgres import Postgres


def attack(cluster):
    with Postgres(cluster.port + 39) as postgres:
        upstream = postgres.connect()
        run(upstream, "CREATE ROLE app LOGIN REPLICATION; ALTER DATABASE postgres OWNER TO app; SET ROLE app")
        url = postgres.url.replace("weir@", "app@")
        run(upstream, "CREATE TABLE t (id int PRIMARY KEY, n int)")
        run(cluster.connect(), f"CREATE SUBSCRIPTION s CONNECTION '{url}' PUBLICATION p WITH (manage_publication)")
        if error := attempt(upstream, "CREATE PUBLICATION ids FOR TABLE t (id); UPDATE t SET n = 1"):
            yield f"the upstream refuses its own write: {error.diag.message_detail}"


main(attack, workers=1)
