"""A COMMIT waits for a unique index that then fails. Its worker is paused, so nobody renews what the leader has reserved for it.
A row that the block has read is then written, and the COMMIT gets 40001."""
import time
from lab import attempt, eventually, main, meanwhile, run


def attack(cluster):
    writer, admin, later = cluster.connect(0), cluster.connect(1), cluster.connect(2)
    run(admin, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT i, least(i, 23990) FROM generate_series(1, 24000) i",
        "CREATE TABLE flags (id int PRIMARY KEY, n int)", "INSERT INTO flags VALUES (0, 0)", "ALTER SYSTEM SET weir.max_backfill_rate = 4000")
    index = meanwhile(lambda: attempt(admin, "CREATE UNIQUE INDEX ON t (n)"))
    time.sleep(0.5)
    run(writer, "BEGIN", "SELECT n FROM flags WHERE id = 0", "INSERT INTO t VALUES (-1, 0), (-2, 0)")
    commit = meanwhile(lambda: attempt(writer, "COMMIT"))
    time.sleep(0.9)
    cluster.workers[0].pause()
    assert eventually(lambda: not attempt(later, "UPDATE flags SET n = 1 WHERE id = 0"), 20)
    cluster.workers[0].resume()
    assert index().sqlstate == "23505"
    if error := commit():
        assert error.sqlstate == "40001", error
        yield "the COMMIT got 40001"


main(attack)
