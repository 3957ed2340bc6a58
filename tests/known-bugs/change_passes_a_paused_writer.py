"""A block has taken a column's default, and its worker is paused while that default is changed.
The change waits only for the lease of a worker that may be dead, so the block gets 40001."""
from lab import attempt, main, run


def attack(cluster):
    writer, admin = cluster.connect(0), cluster.connect(1)
    run(admin, "CREATE TABLE t (id int PRIMARY KEY, c int DEFAULT 1)")
    run(writer, "BEGIN", "INSERT INTO t (id) VALUES (1)")
    cluster.workers[0].pause()
    attempt(admin, "SET lock_timeout = 30000", "ALTER TABLE t ALTER c SET DEFAULT 2")
    cluster.workers[0].resume()
    assert cluster.becomes_healthy()
    if error := attempt(writer, "COMMIT"):
        assert error.sqlstate == "40001", error
        yield "the insert got 40001"


main(attack)
