"""A block that begins by waiting for an advisory lock gets 40001 if an unrelated change of the schema comes meanwhile."""
import time
from collections.abc import Iterator

from lab import Cluster, attempt, main, meanwhile, run


def attack(cluster: Cluster) -> Iterator[str]:
    holder, waiter, admin = (cluster.connect(0) for _ in range(3))
    run(admin, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)")
    run(holder, "BEGIN", "SELECT pg_advisory_xact_lock(4)")
    block = ["BEGIN", "SELECT pg_advisory_xact_lock(4)", "SELECT n FROM t WHERE id = 1", "UPDATE t SET n = 2 WHERE id = 1", "COMMIT"]
    outcome = meanwhile(lambda: attempt(waiter, *block))
    while not run(admin, "SELECT 1 FROM pg_locks WHERE NOT granted"):
        time.sleep(0.05)
    run(admin, "CREATE ROLE unrelated")
    run(holder, "UPDATE t SET n = 1 WHERE id = 1", "COMMIT")
    if error := outcome():
        assert error.sqlstate == "40001", error
        yield "the block got 40001 although it read nothing before it had the lock"


main(attack, workers=1)
