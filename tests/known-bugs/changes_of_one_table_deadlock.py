"""Blocks of DDL and staged loads all use one table. PostgreSQL would queue them, but a block gets 40P01."""

import itertools
import threading
import time

from lab import attempt, main, run

SECONDS = 25


def attack(cluster):
    run(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT -i, i FROM generate_series(1, 20000) i")
    deadline, deadlocks = time.monotonic() + SECONDS, []

    def rounds():
        return itertools.takewhile(lambda _: not deadlocks and time.monotonic() < deadline, itertools.count())

    def migrate(worker):
        db, x = cluster.connect(worker), f"x{worker}"
        for _ in rounds():
            error = attempt(db, f"BEGIN; ALTER TABLE t ADD {x} text DEFAULT 'new'; CREATE INDEX ON t ({x}, n); "
                                f"CREATE MATERIALIZED VIEW {x} WITH (key = '{x}') AS SELECT {x}, count(*) FROM t GROUP BY {x}; COMMIT")
            if error and error.sqlstate == "40P01":
                deadlocks.append(error)
            attempt(db, f"ALTER TABLE t DROP IF EXISTS {x} CASCADE")

    migrators = [threading.Thread(target=migrate, args=[worker]) for worker in (0, 1)]
    for migrator in migrators:
        migrator.start()
    loader = cluster.connect(2)
    run(loader, "SET weir.copy = 'staged'")
    for id in rounds():
        with loader.cursor().copy("COPY t (id, n) FROM STDIN") as rows:
            rows.write(f"{id}\t0\n")
            time.sleep(0.5)
    for migrator in migrators:
        migrator.join()
    if deadlocks:
        yield "a block that changes only one table got 40P01"


main(attack)
