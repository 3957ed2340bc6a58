"""An insert at READ COMMITTED has too many keys to lock, and cannot lock its table. A rival takes one, and its COMMIT gets 40001."""
from lab import attempt, eventually, main, meanwhile, run


def attack(cluster):
    large, waiter, rival = (cluster.connect() for _ in range(3))
    begin, lock = "BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT pg_advisory_xact_lock(1)"
    run(large, "CREATE TABLE t (a int PRIMARY KEY, b int UNIQUE, c int UNIQUE, d int UNIQUE)", begin, lock)
    waited = meanwhile(lambda: attempt(waiter, begin, "INSERT INTO t VALUES (0)", lock, "COMMIT"))
    assert eventually(lambda: run(rival, "SELECT 1 FROM pg_locks WHERE NOT granted"), 60)
    run(large, "INSERT INTO t SELECT n, n, n, n FROM generate_series(1, 70000) n")
    attempt(rival, "SET lock_timeout = '5s'", "INSERT INTO t VALUES (1)")
    if error := attempt(large, "COMMIT"):
        assert error.sqlstate == "40001", error
        yield "the large insert got 40001"
    waited()


main(attack, workers=1)
