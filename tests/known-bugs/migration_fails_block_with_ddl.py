"""A block that writes a table and creates another gets 40001 from a migration of the first, even one that fails.
PostgreSQL commits each of them, by making the migration wait."""
import time

from lab import attempt, main, meanwhile, run

MIGRATIONS = ["ALTER TABLE t ADD CHECK (n >= 0)", "ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES p", "ALTER TABLE t DROP x",
              "CREATE UNIQUE INDEX ON t (n, id)", "ALTER TABLE t ADD CHECK (n <> 0)", "CREATE UNIQUE INDEX ON t (n)"]  # The last two fail.


def attack(cluster):
    admin, writer = cluster.connect(0), cluster.connect(1)
    for migration in MIGRATIONS:
        run(admin, "DROP TABLE IF EXISTS t, p, notes CASCADE", "CREATE TABLE t (id int PRIMARY KEY, n int, x int)",
            "CREATE TABLE p (id int PRIMARY KEY)", "INSERT INTO p VALUES (0), (1)", "INSERT INTO t VALUES (1, 0), (2, 0)")
        run(writer, "BEGIN", "INSERT INTO t (id, n) VALUES (3, 1)", "CREATE TABLE notes (id int PRIMARY KEY)")
        migrated = meanwhile(lambda: attempt(admin, migration))
        time.sleep(1)
        error, failure = attempt(writer, "COMMIT"), migrated()
        if error:
            yield f"{migration}, which got {failure.sqlstate if failure else 'success'}: the writer's COMMIT got {error.sqlstate}"


main(attack)
