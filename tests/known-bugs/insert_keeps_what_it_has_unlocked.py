"""An INSERT of two rows unlocks an advisory lock for its first row, and then waits for that row's key with the lock still held."""
from lab import attempt, eventually, main, meanwhile, run


def attack(cluster):
    first, second = cluster.connect(), cluster.connect()
    run(first, "CREATE TABLE t (id int PRIMARY KEY, was_held bool)", "SELECT pg_advisory_lock(1)")
    run(second, "BEGIN ISOLATION LEVEL READ COMMITTED", "INSERT INTO t VALUES (1)")
    inserted = meanwhile(lambda: attempt(first, "INSERT INTO t VALUES (1, pg_advisory_unlock(1)), (2, NULL)"))
    assert eventually(lambda: run(second, "SELECT 1 FROM pg_locks WHERE NOT granted"), 60)
    errors = [attempt(second, "SELECT pg_advisory_xact_lock(1)", "ROLLBACK"), inserted()]
    for error in filter(None, errors):
        assert error.sqlstate == "40P01", error
        yield "a deadlock that PostgreSQL does not have"


main(attack, workers=1)
