"""A block reads a view, and stays silent for longer than the view's replacement waits for it. After that a strict read finds
no row, and a later one finds a row that the block has made from the old query."""
import time

from lab import attempt, main, meanwhile, run


def attack(cluster):
    writer, admin = cluster.connect(0), cluster.connect(1)
    run(admin, "SET weir.consistency = 'strict'", "CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE u (id int PRIMARY KEY)",
        "INSERT INTO u VALUES (1)", "CREATE VIEW v AS SELECT id FROM u")
    run(writer, "BEGIN", "TABLE v")
    read = meanwhile(lambda: run(admin, "CREATE OR REPLACE VIEW v AS SELECT id + 1 AS id FROM u", "TABLE t"))
    time.sleep(8)
    attempt(writer, "INSERT INTO t SELECT id FROM v", "COMMIT")
    if read() == [] and run(admin, "TABLE t") == [(1,)]:
        yield "a row that was absent after the replacement came from the old query"


main(attack)
