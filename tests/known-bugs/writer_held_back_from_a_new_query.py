"""A block has written, and has not read a view, so the view's replacement does not wait for it. A savepoint of its could bring
back a row that breaks a new constraint, so it cannot move on. It then writes by the old query, after a strict read found no row."""
from lab import attempt, main, run


def attack(cluster):
    writer, admin = cluster.connect(0), cluster.connect(1)
    run(admin, "SET weir.consistency = 'strict'", "CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE u (id int PRIMARY KEY)",
        "CREATE VIEW v AS SELECT 1 AS id")
    run(writer, "BEGIN", "INSERT INTO u VALUES (9)", "SAVEPOINT s", "DELETE FROM u WHERE id = 9")
    attempt(admin, "SET lock_timeout = 5000", "ALTER TABLE u ADD CHECK (id < 9)", "CREATE OR REPLACE VIEW v AS SELECT 2 AS id")
    seen = run(admin, "TABLE v"), run(admin, "TABLE t")
    attempt(writer, "INSERT INTO t TABLE v", "COMMIT")
    if seen == ([(2,)], []) and run(admin, "TABLE t") == [(1,)]:
        yield "a row that was absent after the replacement came from the old query"


main(attack)
