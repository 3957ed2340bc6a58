"""A writer's block is waiting for an older one, so the copy of a column does not wait for it, in case that would be a deadlock.
It would not have been. The writer's COMMIT then gets 40001."""
import time

from lab import attempt, main, meanwhile, run


def attack(cluster):
    oldest, writer, admin = cluster.connect(0), cluster.connect(1), cluster.connect(1)
    run(admin, "CREATE TABLE a (id int PRIMARY KEY, c int)", "CREATE TABLE b (id int PRIMARY KEY, c int)", "INSERT INTO b VALUES (1, 1)")
    run(oldest, "BEGIN", "INSERT INTO a VALUES (1, 1)")
    run(admin, "ALTER TABLE a ADD d int")
    run(writer, "BEGIN", "INSERT INTO b VALUES (2, 2)")
    written = meanwhile(lambda: attempt(writer, "UPDATE a SET d = c", "COMMIT"))
    time.sleep(2)
    attempt(admin, "SET lock_timeout = 3000", "ALTER TABLE b ADD d int", "BEGIN", "UPDATE b SET d = c", "COMMIT")
    run(oldest, "ROLLBACK")
    if error := written():
        yield f"the writer got {error.sqlstate}"


main(attack)
