"""CREATE TABLE AS fails at once if another session has the memory that statements share. An INSERT of the same rows waits."""
import psycopg
from lab import attempt, main, run

SORTED = "SELECT n, repeat('x', 1000) FROM generate_series(1, {}) n ORDER BY 1 DESC"


def attack(cluster):
    admin, hoarder = cluster.connect(), cluster.connect()
    run(hoarder, "BEGIN", "SET statement_timeout = '3s'")
    for number in range(100):
        run(hoarder, "SAVEPOINT s", f"DECLARE c{number} CURSOR FOR {SORTED.format(1000)}")
        try:
            run(hoarder, f"MOVE 1 IN c{number}")
        except psycopg.Error:
            run(hoarder, "ROLLBACK TO s")
            break
    error = attempt(admin, "SET statement_timeout = '10s'", f"CREATE TABLE t AS {SORTED.format(2000)}")
    assert error.sqlstate in ("57014", "57P03"), error
    if error.sqlstate == "57P03":
        yield "it got 57P03 without waiting for its turn"


main(attack, "128MiB", workers=1)
