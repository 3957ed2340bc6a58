"""The cutover silently loses a sequence that a partition owns, and the rule that a row must fit some partition.

CONTROL=1 leaves the table unattached.
"""
import os

import lab

CONTROL = bool(os.environ.get("CONTROL"))


def attack(cluster):
    with lab.Postgres() as postgres:
        upstream, weir = postgres.connect(), cluster.connect()
        lab.run(upstream, "CREATE TABLE t (id int NOT NULL, k int) PARTITION BY LIST (k); CREATE TABLE one (id serial, k int)",
                "CREATE TABLE rest PARTITION OF t DEFAULT" if CONTROL else "ALTER TABLE t ATTACH PARTITION one FOR VALUES IN (1)")
        lab.run(weir, f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url}' PUBLICATION s WITH (manage_publication)")
        if error := lab.attempt(weir, "DROP SUBSCRIPTION s"):
            assert error.sqlstate == "55000", error
            return
        for statement in ["SELECT nextval('one_id_seq')", "INSERT INTO t VALUES (1, 99)"]:
            ours, theirs = (getattr(lab.attempt(it, statement), "sqlstate", "no error") for it in (weir, upstream))
            if ours != theirs:
                yield f"{statement} gets {ours}, and {theirs} at the upstream"


lab.main(attack, workers=1)
