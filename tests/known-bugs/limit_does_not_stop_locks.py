"""A LIMIT above a WITH query does not stop a function in it that takes advisory locks, if its body has a FROM."""
from lab import attempt, main, run


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2), (3)",
        "CREATE FUNCTION claim(n int) RETURNS boolean LANGUAGE sql AS 'SELECT pg_try_advisory_lock(n) FROM generate_series(1, 1)'")
    error = attempt(db, "WITH mine AS (SELECT id FROM jobs WHERE claim(id)) SELECT * FROM mine LIMIT 1")
    assert not error or error.sqlstate == "0A000", error
    [(held,)] = run(db, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")
    if held > 1:
        yield f"one row was asked for, and {held} locks are held"


main(attack, workers=1)
