"""The idle cursors of a role with no grants keep the memory that statements share, and another role's query is refused."""
import psycopg
from lab import attempt, main, run

SORTED = "SELECT n, repeat('x', 1000) FROM generate_series(1, {}) n ORDER BY 1 DESC"


def attack(cluster):
    admin = cluster.connect()
    run(admin, "CREATE ROLE guest LOGIN", SORTED.format(2000))
    guest = cluster.connect(user="guest")
    run(guest, "BEGIN", "SET statement_timeout = '3s'")
    for number in range(100):
        run(guest, "SAVEPOINT s", f"DECLARE c{number} CURSOR FOR {SORTED.format(1000)}")
        try:
            run(guest, f"MOVE 1 IN c{number}")
        except psycopg.Error:
            run(guest, "ROLLBACK TO s")
            break
    if error := attempt(admin, SORTED.format(2000)):
        assert error.sqlstate == "57P03", error
        yield "a query that fits alone got 57P03"


main(attack, "128MiB", workers=1)
