"""A block reads the catalog, and stays silent for longer than a rename waits for it. It then reads the table by its old name,
as the catalog has shown it, and gets 40001 for writing it."""
import time

from lab import attempt, main, meanwhile, run


def attack(cluster):
    admin, writer = cluster.connect(0), cluster.connect(1)
    run(admin, "CREATE TABLE u (id int PRIMARY KEY)")
    run(writer, "BEGIN", "SELECT count(*) FROM pg_class")
    rebuilt = meanwhile(lambda: attempt(admin, "ALTER TABLE u RENAME TO old", "CREATE TABLE u (id int PRIMARY KEY)"))
    time.sleep(8)
    error = attempt(writer, "TABLE u", "INSERT INTO u VALUES (2)", "COMMIT")
    assert rebuilt() is None
    if error:
        yield f"the reader of pg_class got {error.sqlstate}"


main(attack)
