"""The scans of a backfill grow with the number of workers that are late for it. Here 20 of 60 are paused once, for 5 s."""
import time

from lab import eventually, main, meanwhile, metric, run

RACE = "A fast machine may end most of the backfill before the workers are paused."
ROWS, PART = 160000, 10000


def attack(cluster):
    db, late = cluster.connect(), cluster.workers[1:21]
    for table in "ab":
        run(db, f"CREATE TABLE {table} (id int PRIMARY KEY, author int, body text)")
        for first in range(0, ROWS, PART):
            run(db, f"INSERT INTO {table} SELECT n, n * 7919 % 100003, repeat('x', 100) FROM generate_series({first}, {first + PART - 1}) n")
    built = meanwhile(lambda: run(db, "BEGIN", *(f"CREATE INDEX ON {table} (author, body)" for table in "ab"), "COMMIT"))
    eventually(lambda: metric(cluster.workers[-1], "weir_store_rows_backfilled_total"), 30)
    for worker in late:
        worker.pause()
    time.sleep(5)
    for worker in late:
        worker.resume()
    built()
    time.sleep(5)
    scans = sum(metric(worker, "weir_store_rows_scanned_for_backfills_total") for worker in cluster.workers) / (2 * ROWS)
    if scans > 5:
        yield f"{len(late)} late workers made the backfills scan each row {scans:.1f} times"


main(attack, "128MiB", workers=60)
