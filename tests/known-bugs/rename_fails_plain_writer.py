"""Blocks with no DDL, savepoint or cursor fail for a rename, and PostgreSQL commits them."""
from lab import attempt, main, meanwhile, run
import time

CHILD = "CREATE TABLE t (id int PRIMARY KEY, x int, c int DEFAULT 20 REFERENCES p ON DELETE CASCADE)"
REBUILD = ["ALTER TABLE t RENAME TO old", CHILD, "INSERT INTO t TABLE old", "DROP TABLE old"]


def attack(cluster):
    writer, admin = cluster.connect(0), cluster.connect(1)
    for first, migration, idle, then in [
            ("UPDATE t SET x = 1", ["ALTER TABLE t RENAME c TO d"], 7, "INSERT INTO t (id) VALUES (2)"),
            ("TABLE other", REBUILD, 1, "DELETE FROM p WHERE n = 10")]:
        run(admin, "DROP TABLE IF EXISTS t, p, other", "CREATE TABLE other (id int PRIMARY KEY)", "CREATE TABLE p (n int PRIMARY KEY)",
            CHILD, "INSERT INTO p VALUES (10), (20)", "INSERT INTO t VALUES (1, 0, 10)")
        run(writer, "BEGIN", first)
        migrated = meanwhile(lambda: attempt(admin, *migration))
        time.sleep(idle)
        error = attempt(writer, then, "COMMIT")
        assert migrated() is None
        if error:
            yield f"{first}; [{migration[0]} ...]; {then}; COMMIT: {error.sqlstate}"


if __name__ == "__main__":
    main(attack, "512MiB")
