"""After a move past a new unique key, ROLLBACK TO brings back a duplicate, and an upsert by that key commits."""
from lab import attempt, main, run


def attack(cluster):
    admin, writer = cluster.connect(0), cluster.connect(1)
    run(admin, "CREATE TABLE p (id int PRIMARY KEY, x int)", "INSERT INTO p VALUES (1, 1)",
        "CREATE TABLE o (id int PRIMARY KEY, x int)")
    run(writer, "BEGIN", "INSERT INTO p VALUES (3, 1)", "SAVEPOINT s", "DELETE FROM p WHERE id = 3")
    run(admin, "ALTER TABLE p ADD UNIQUE (x)", "ALTER TABLE o ALTER x SET DEFAULT 3")
    upsert = "INSERT INTO p VALUES (9, 1) ON CONFLICT (x) DO UPDATE SET x = 8"
    if not attempt(writer, "INSERT INTO o (id) VALUES (1)", "ROLLBACK TO s", upsert, "COMMIT"):
        yield "one transaction both inserted a duplicate and used the key that forbids it"


main(attack)
