"""A writer's block is waiting for an older one. A block that copies a column is being waited for too, so it does not wait for the
writer, in case that would be a deadlock. It would not have been. The writer's COMMIT then gets 40001."""
import time

from lab import attempt, main, meanwhile, run


def attack(cluster):
    oldest, writer, admin, other = cluster.connect(0), cluster.connect(1), cluster.connect(1), cluster.connect(2)
    run(admin, "CREATE TABLE c (id int PRIMARY KEY)")
    run(admin, "CREATE TABLE a (id int PRIMARY KEY, c int)", "CREATE TABLE b (id int PRIMARY KEY, c int)", "INSERT INTO b VALUES (1, 1)")
    run(oldest, "BEGIN", "INSERT INTO a VALUES (1, 1)")
    run(admin, "ALTER TABLE a ADD d int")
    run(writer, "BEGIN", "INSERT INTO b VALUES (2, 2)")
    written = meanwhile(lambda: attempt(writer, "UPDATE a SET d = c", "COMMIT"))
    time.sleep(2)
    run(admin, "SET lock_timeout = 3000", "ALTER TABLE b ADD d int", "BEGIN", "INSERT INTO c VALUES (1)")
    renamed = meanwhile(lambda: attempt(other, "ALTER TABLE c RENAME TO d"))
    time.sleep(2)
    attempt(admin, "UPDATE b SET d = c", "COMMIT")
    attempt(admin, "ROLLBACK")
    run(oldest, "ROLLBACK")
    renamed()
    if error := written():
        yield f"the writer got {error.sqlstate}"


main(attack)
