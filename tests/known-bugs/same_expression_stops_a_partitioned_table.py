"""A partition is attached whose generated column has its root's expression, which PostgreSQL 15 checks. Weir stops the whole table,
since the root was restored from pg_dump, which spells out an implicit cast. CONTROL=1 spells it out in the partition too.
"""
import os
import time

from lab import Postgres, attempt, main, run


def attack(cluster):
    with Postgres() as postgres:
        upstream, weir = postgres.connect(), cluster.connect()
        columns = "id int PRIMARY KEY, s varchar(20), g text GENERATED ALWAYS AS (lower({})) STORED"
        run(upstream, f"CREATE TABLE p ({columns.format('(s)::text')}) PARTITION BY RANGE (id)",
            "CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (10)", "INSERT INTO p VALUES (1, 'A')")
        run(weir, f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url}' PUBLICATION p WITH (manage_publication)")
        run(upstream, f"CREATE TABLE p2 ({columns.format('(s)::text' if os.environ.get('CONTROL') else 's')})",
            "ALTER TABLE p ATTACH PARTITION p2 FOR VALUES FROM (10) TO (20)")
        assert run(upstream, "SELECT count(DISTINCT pg_get_expr(adbin, adrelid)) FROM pg_attrdef") == [(1,)]
        time.sleep(3)
        if error := attempt(weir, "SELECT * FROM p"):
            yield f"{error.sqlstate}: {run(weir, 'SELECT * FROM weir_subscription_tables')}"


main(attack, workers=1)
