"""A generated column reads a citext, whose extension is in a schema that Weir's role may not use. The role can read the table, but the
query that confirms generated values fails, so each write has the table copied again. CONTROL=1 grants USAGE on the schema.
"""
import os

from lab import Postgres, attempt, eventually, main, run


def attack(cluster):
    with Postgres() as postgres:
        upstream, weir = postgres.connect(), cluster.connect()
        run(upstream, "CREATE ROLE reader LOGIN REPLICATION", "CREATE SCHEMA extensions", "CREATE EXTENSION citext SCHEMA extensions",
            "CREATE TABLE t (id int PRIMARY KEY, email extensions.citext, g text GENERATED ALWAYS AS (lower(email::text)) STORED)",
            "GRANT SELECT ON t TO reader", "CREATE PUBLICATION p FOR TABLE t")
        if os.environ.get("CONTROL"):
            run(upstream, "GRANT USAGE ON SCHEMA extensions TO reader")
        run(weir, f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url.replace('weir@', 'reader@')}' PUBLICATION p")
        for n in range(5):
            run(upstream, f"INSERT INTO t VALUES ({n}, 'A')")
            assert eventually(lambda: not attempt(weir, "SELECT * FROM t"), 60)
        if (copies := cluster.workers[0].logged().count("a followed table is to be copied")) > 1:
            yield f"5 inserts led to {copies} copies of the table"


main(attack, workers=1)
