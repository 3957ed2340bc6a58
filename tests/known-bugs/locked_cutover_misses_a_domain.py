"""A domain gets a default and NOT NULL. If the upstream's table is locked during the cutover, that silently loses both.

CONTROL=1 leaves the lock out.
"""
import os

import lab

CONTROL = bool(os.environ.get("CONTROL"))


def attack(cluster):
    with lab.Postgres() as postgres:
        upstream, weir = postgres.connect(), cluster.connect()
        lab.run(upstream, "CREATE DOMAIN d AS int; CREATE TABLE t (id serial PRIMARY KEY, v d)")
        lab.run(weir, f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url}' PUBLICATION s WITH (manage_publication)")
        lab.run(upstream, "SELECT pg_sleep(5)", "ALTER DOMAIN d SET DEFAULT 7; ALTER DOMAIN d SET NOT NULL", "SELECT pg_sleep(5)")
        if not CONTROL:
            lab.run(upstream, "BEGIN; LOCK t")
        if error := lab.attempt(weir, "DROP SUBSCRIPTION s"):
            assert error.sqlstate == "55000", error
            return
        if (rows := lab.run(weir, "INSERT INTO t VALUES (1) RETURNING v")) != [(7,)]:
            yield f"the default gives {rows}, and not 7"
        if not lab.attempt(weir, "INSERT INTO t VALUES (2, NULL)"):
            yield "the column takes NULL"


lab.main(attack, workers=1)
