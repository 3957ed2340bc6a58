"""If a view uses a followed table's whole row, an ADD COLUMN at the upstream stops that table."""
from lab import Postgres, attempt, eventually, main, run


def attack(cluster):
    with Postgres() as postgres:
        upstream, weir = postgres.connect(), cluster.connect()
        run(upstream, "CREATE TABLE t (id int PRIMARY KEY)")
        run(weir, f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url}' PUBLICATION p WITH (manage_publication)")
        run(weir, "CREATE MATERIALIZED VIEW documents AS SELECT id, to_jsonb(t) FROM t")
        run(upstream, "ALTER TABLE t ADD n int")
        if not eventually(lambda: not attempt(weir, "SELECT n FROM t"), 15):
            yield f"the table cannot be read: {run(weir, 'TABLE weir_subscription_tables')}"


main(attack, workers=1)
