"""A writer has an open cursor, and moves on past a new default. From then on it counts as having read all of the cursor's table,
so a write of a row that the cursor would never give makes its COMMIT fail."""
from lab import attempt, main, run


def attack(cluster):
    writer, admin = cluster.connect(0), cluster.connect(1)
    run(admin, *(f"CREATE TABLE {name} (id int PRIMARY KEY, n int DEFAULT 0); INSERT INTO {name} VALUES (1), (2)" for name in "topu"))
    run(writer, "BEGIN", "UPDATE u SET n = 5", "DECLARE c CURSOR FOR SELECT id FROM p WHERE id = 1")
    run(admin, "ALTER TABLE t ADD y int; ALTER TABLE o ALTER n SET DEFAULT 4")
    run(writer, "SELECT * FROM t")
    run(admin, "UPDATE p SET n = 7 WHERE id = 2")
    if error := attempt(writer, "COMMIT"):
        yield f"the writer got {error.sqlstate}"


main(attack)
