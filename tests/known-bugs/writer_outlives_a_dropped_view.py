"""A block writes what it has read in a view. The view is dropped, and a second migration makes it again with another query.
After that a strict read finds no row, and a later one finds the row of the old query."""
import time

from lab import attempt, main, meanwhile, run


def attack(cluster):
    writer, admin = cluster.connect(0), cluster.connect(1)
    run(admin, "SET weir.consistency = 'strict'", "CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE u (id int PRIMARY KEY)",
        "INSERT INTO u VALUES (1)", "CREATE VIEW v AS SELECT id FROM u")
    run(writer, "BEGIN", "INSERT INTO t TABLE v")
    read = meanwhile(lambda: run(admin, "DROP VIEW v", "CREATE VIEW v AS SELECT id + 1 AS id FROM u", "TABLE t"))
    time.sleep(8)
    attempt(writer, "COMMIT")
    if read() == [] and run(admin, "TABLE t") == [(1,)]:
        yield "a row that was absent after the new view had come was made from the old one"


main(attack)
