"""A stored generated column casts a float to text, and the database has extra_float_digits = 0. Weir computes another value for a
streamed row, has it confirmed under its own session's settings, and keeps it at the cutover. CONTROL=1 leaves the setting alone.

With SENT=1, on PostgreSQL 18, the stream has the right value.
"""
import os

from lab import Postgres, attempt, main, run


def attack(cluster):
    with Postgres() as postgres:
        if not os.environ.get("CONTROL"):
            run(postgres.connect(), "ALTER DATABASE postgres SET extra_float_digits = 0", "ALTER DATABASE postgres SET bytea_output = escape")
        upstream, weir = postgres.connect(), cluster.connect()
        run(upstream, """CREATE TABLE t (id int PRIMARY KEY, f float8, b bytea,
                         g text GENERATED ALWAYS AS (f::text) STORED, h text GENERATED ALWAYS AS (b::text) STORED)""",
            "CREATE PUBLICATION p FOR TABLE t" + (" WITH (publish_generated_columns = stored)" if os.environ.get("SENT") else ""))
        run(weir, f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url}' PUBLICATION p")
        run(upstream, "INSERT INTO t VALUES (1, 0.1::float8 + 0.2::float8, 'ab')")
        for when in "while following", "after the cutover":
            if not attempt(weir, "SELECT g, h FROM t") and (got := run(weir, "SELECT g, h FROM t")) != (want := run(upstream, "SELECT g, h FROM t")):
                yield f"{when}, Weir has {got}, and the upstream {want}"
            if attempt(weir, "DROP SUBSCRIPTION s"):
                break


main(attack, workers=1)
