"""With two managed subscriptions to one database, a table without a key keeps REPLICA IDENTITY FULL after both have ended.

See journal/bugs/K31-following-can-harm-the-upstream.md.
"""
import psycopg
from lab import Postgres, main, run


def attack(cluster):
    with Postgres() as postgres:
        upstream, first = postgres.connect(), cluster.connect()
        run(upstream, "CREATE TABLE t (n int)")
        run(first, "CREATE DATABASE other")
        clients = [first, psycopg.connect(f"postgres://weir@{cluster.workers[0].sql}/other", autocommit=True)]
        for n, weir in enumerate(clients):
            run(weir, f"CREATE SUBSCRIPTION s{n} CONNECTION '{postgres.url}' PUBLICATION p{n} WITH (manage_publication)")
        for n, weir in enumerate(clients):
            run(weir, f"DROP SUBSCRIPTION s{n}")
        if run(upstream, "SELECT 1 FROM pg_class WHERE relreplident = 'f'"):
            yield "the table keeps REPLICA IDENTITY FULL"


main(attack, workers=1)
