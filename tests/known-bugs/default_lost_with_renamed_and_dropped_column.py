"""A serial that was taken under a name from before a rename commits once the column has been copied to another name and dropped."""
from lab import attempt, main, meanwhile, run
import time


def attack(cluster):
    writer, admin = cluster.connect(0), cluster.connect(1)
    for pin in ["SAVEPOINT s", "SELECT count(*) FROM pg_class"]:
        run(admin, "DROP TABLE IF EXISTS t, other", "CREATE TABLE other (id int PRIMARY KEY)",
            "CREATE TABLE t (id int PRIMARY KEY, c serial)")
        run(writer, "BEGIN", pin, "TABLE other")
        run(admin, "ALTER TABLE t RENAME c TO old")
        run(writer, "INSERT INTO t (id) VALUES (1)")
        copied = meanwhile(lambda: attempt(admin, "ALTER TABLE t ADD d bigint", "UPDATE t SET d = old", "ALTER TABLE t DROP old"))
        time.sleep(1)
        error = attempt(writer, "COMMIT")
        assert copied() is None
        if not error and (rows := run(admin, "SELECT d FROM t")) != [(1,)]:
            yield f"after {pin}: committed, and d is {rows[0][0]}"


if __name__ == "__main__":
    main(attack, "512MiB")
