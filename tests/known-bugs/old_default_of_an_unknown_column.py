"""A block has written, and cannot move on past a new column. That column's default is changed while the block's worker is paused.
The block then inserts a row, which has the old default, after a strict read found no such row."""
from lab import attempt, main, run


def attack(cluster):
    writer, admin = cluster.connect(0), cluster.connect(1)
    run(admin, "SET weir.consistency = 'strict'", "CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE u (id int PRIMARY KEY)")
    run(writer, "BEGIN", "INSERT INTO u VALUES (1) RETURNING *")
    run(admin, "ALTER TABLE u ADD y int", "ALTER TABLE t ADD x int DEFAULT 1")
    cluster.workers[0].pause()
    run(admin, "ALTER TABLE t ALTER x SET DEFAULT 2")
    cluster.workers[0].resume()
    cluster.becomes_healthy()
    seen = run(admin, "TABLE t")
    attempt(writer, "INSERT INTO t VALUES (1)", "COMMIT")
    if seen == [] and run(admin, "TABLE t") == [(1, 1)]:
        yield "a row that was absent after the change has the old default"


main(attack)
