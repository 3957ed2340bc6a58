"""An empty partition is added, and a transaction locks it before Weir has published it. The whole table is copied again,
and cannot be read until that transaction and the copy have ended.

CONTROL=1 leaves the transaction out.
"""
import os

import lab

CONTROL = bool(os.environ.get("CONTROL"))


def attack(cluster):
    with lab.Postgres() as postgres:
        upstream, weir = postgres.connect(), cluster.connect()
        lab.run(upstream, "CREATE TABLE t (id int, k int, n int, PRIMARY KEY (id, k)) PARTITION BY LIST (k)",
                "CREATE TABLE one PARTITION OF t FOR VALUES IN (1); INSERT INTO t VALUES (1, 1, 0)")
        lab.run(weir, f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url}' PUBLICATION s WITH (manage_publication)")
        write = "" if CONTROL else "BEGIN; UPDATE t SET n = 1 WHERE id = 1"
        lab.run(upstream, f"BEGIN; CREATE TABLE two PARTITION OF t FOR VALUES IN (2); COMMIT; {write}")
        if error := lab.attempt(weir, "TABLE t"):
            yield f"the partition is empty, but: {error}"


lab.main(attack, workers=1)
