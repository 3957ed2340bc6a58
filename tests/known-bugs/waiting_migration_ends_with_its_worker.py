"""A migration that is waiting for an open writer is undone if its own worker dies, though a change should go on if any node does."""
from lab import attempt, eventually, main, meanwhile, run


def attack(cluster):
    writer, watcher = cluster.connect(1), cluster.connect(2)
    run(writer, "CREATE TABLE t (id int PRIMARY KEY)", "BEGIN", "INSERT INTO t VALUES (1)")
    meanwhile(lambda: attempt(cluster.connect(0), "ALTER TABLE t RENAME TO renamed"))
    assert eventually(lambda: run(watcher, "SELECT 1 FROM weir_migrations"), 20), "it did not wait"
    cluster.workers[0].kill()
    run(writer, "COMMIT")
    if not eventually(lambda: not attempt(watcher, "SELECT * FROM renamed"), 15):
        yield "a migration that weir_migrations had shown was never completed"


main(attack)
