"""DDL is bound without a look at the clock, and naming each of many constraints takes ever longer.
PostgreSQL ends this statement at its timeout."""
import time

from lab import attempt, main, run

CHECKS = 3000


def attack(cluster):
    admin = cluster.connect()
    checks = ", ".join(f"CHECK (c <> {number})" for number in range(CHECKS))
    run(admin, "SET statement_timeout = 500")
    began = time.monotonic()
    error = attempt(admin, f"CREATE TABLE t (c int PRIMARY KEY, {checks})")
    if (seconds := time.monotonic() - began) > 3:
        yield f"with a timeout of 0.5 s, it {f'got {error.sqlstate}' if error else 'succeeded'} after {seconds:.1f} s"


main(attack, workers=1)
