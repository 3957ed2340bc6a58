"""A block reads more keys of a view than are traced, the view is dropped with its stored join, and the block then writes.
It gets 40001 from a write beneath another key. PostgreSQL commits it, by making the migration wait."""
import time

from lab import attempt, main, meanwhile, run


def attack(cluster):
    admin, writer, other = cluster.connect(0), cluster.connect(1), cluster.connect(2)
    run(admin, "CREATE TABLE t (id int PRIMARY KEY, x int)", "INSERT INTO t VALUES (1, 0), (7, -7)", "CREATE TABLE u (id int PRIMARY KEY)",
        "CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES t)",
        "CREATE MATERIALIZED VIEW v WITH (key = 'x') AS SELECT t.x, count(*) FROM t JOIN c ON c.p = t.id GROUP BY t.x")
    run(writer, "BEGIN", *(f"SELECT * FROM v WHERE x = {x}" for x in range(300)))
    dropped = meanwhile(lambda: attempt(admin, "DROP MATERIALIZED VIEW v"))
    time.sleep(8)
    run(other, "INSERT INTO c VALUES (1, 7)")
    error = attempt(writer, "INSERT INTO u VALUES (1)", "COMMIT")
    assert dropped() is None
    if error:
        yield f"the writer got {error.sqlstate}"


main(attack)
