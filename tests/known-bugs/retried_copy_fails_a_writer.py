"""A block that adds a column and copies to it gets 40001, and its client tries again at once. The second try has precedence,
so it cannot wait for an open insert, which then gets 40001. PostgreSQL commits both, by making the migration wait."""
from lab import attempt, main, run

COPY = "ALTER TABLE t ADD d int", "UPDATE t SET d = c", "COMMIT"


def attack(cluster):
    writer = cluster.connect(0)
    # On a slow machine the precedence may lapse first, and then the second try waits after all.
    for _ in range(10):
        admin = cluster.connect(1)
        run(admin, "DROP TABLE IF EXISTS t", "CREATE TABLE t (id int PRIMARY KEY, c int)", "INSERT INTO t VALUES (1, 1)")
        run(admin, "BEGIN", "SELECT sum(c) FROM t")
        run(writer, "UPDATE t SET c = 2")
        assert attempt(admin, *COPY).sqlstate == "40001"
        run(writer, "BEGIN", "INSERT INTO t (id, c) VALUES (2, 2)")
        attempt(admin, "SET lock_timeout = 1000", "BEGIN", "SELECT sum(c) FROM t", *COPY)
        if error := attempt(writer, "COMMIT"):
            yield f"the insert got {error.sqlstate}"
            return


main(attack)
