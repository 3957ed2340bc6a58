"""A block with DDL inserts a NULL while SET NOT NULL is pending, and is then refused. The ALTER fails all the same, for that row, which never existed."""
import time

from lab import attempt, main, meanwhile, run


def attack(cluster):
    a, b, c, d = (cluster.connect(at % 3) for at in range(4))
    run(a, "CREATE TABLE u (id int PRIMARY KEY, x int, y int)", "CREATE TABLE t (id int PRIMARY KEY, x int, y int, z int)",
        "INSERT INTO t SELECT g, g, g % 3 + 1, g FROM generate_series(0, 199) g",
        "CREATE MATERIALIZED VIEW v WITH (key = 'id') AS SELECT x AS y, x AS id FROM u UNION SELECT z, id FROM t",
        "ALTER SYSTEM SET weir.max_backfill_rate = 1")

    def start(connection, *statements):
        result = meanwhile(lambda: attempt(connection, *statements))
        time.sleep(1)
        return result

    altered = start(c, "ALTER TABLE t ALTER z SET NOT NULL, ADD CONSTRAINT again UNIQUE (id)")
    run(d, "BEGIN", "CREATE OR REPLACE MATERIALIZED VIEW v WITH (key = 'y') AS SELECT y, x AS id FROM u")
    run(b, "BEGIN", "CREATE MATERIALIZED VIEW w WITH (key = 'id, y') AS SELECT v.y, v.id FROM v LEFT JOIN t ON t.id = v.y",
        "INSERT INTO t (id, x) SELECT 1000, max(z) FROM t WHERE z IN (1, 4)")
    written, replaced = start(b, "COMMIT"), start(d, "COMMIT")
    emptied = start(a, "DELETE FROM t WHERE y > 0; TRUNCATE t")
    run(cluster.connect(0), "ALTER SYSTEM RESET weir.max_backfill_rate")
    outcomes = [altered(), written(), replaced(), emptied()]
    if outcomes[0] and outcomes[0].sqlstate == "23502" and outcomes[1]:
        yield f"the ALTER got 23502, and the only writer of a NULL got {outcomes[1].sqlstate}"


main(attack)
