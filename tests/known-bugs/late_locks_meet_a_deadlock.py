"""A migration or a staged COPY waits for its table's writers only at its end. By then one of those waits for its transaction."""
from lab import attempt, eventually, main, meanwhile, run

BEGIN, LOCK = "BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT pg_advisory_xact_lock(1)"


def attack(cluster):
    first, writer, watcher = (cluster.connect() for _ in range(3))
    run(first, "CREATE TABLE t (id serial PRIMARY KEY)", "SET weir.copy = 'staged'")
    for change in ["migration", "load"]:
        run(first, BEGIN, LOCK)
        if change == "migration":
            run(first, "ALTER TABLE t ADD x int")
        written = meanwhile(lambda: attempt(writer, BEGIN, "INSERT INTO t DEFAULT VALUES", LOCK, "COMMIT"))
        assert eventually(lambda: run(watcher, "SELECT 1 FROM pg_locks WHERE NOT granted"), 60)
        if change == "load":
            with first.cursor().copy("COPY t (id) FROM STDIN") as copy:
                copy.write("-1\n")
        for error in filter(None, [attempt(first, "COMMIT"), written()]):
            assert error.sqlstate == "40P01", error
            yield f"the {change} met a deadlock that PostgreSQL does not have"


main(attack, workers=1)
