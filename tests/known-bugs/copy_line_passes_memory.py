"""`COPY` makes two more copies of a long line before it counts either, and only then refuses it."""
import contextlib

import psycopg
from lab import main, run

MEMORY_MIB, ENOUGH_MIB = 128, 150
ROWS, ROW_BYTES = 4000, 15000
# The longest line that is let in depends on how large the worker is just then.
LINE_MIBS = [30, 28, 26, 24] * 2


def attack(cluster):
    db, worker = cluster.connect(), cluster.workers[0]
    run(db, "CREATE TABLE t (id int PRIMARY KEY, body text)")
    for first in range(0, ROWS, 100):
        run(db, f"INSERT INTO t SELECT i, repeat('x', {ROW_BYTES}) FROM generate_series({first}, {first + 99}) i")
    for line_mib in LINE_MIBS:
        # These fill its caches.
        run(db, *(f"SELECT length(body) FROM t WHERE id = {key}" for key in range(ROWS)))
        with contextlib.suppress(psycopg.OperationalError), db.cursor().copy("COPY t FROM STDIN") as stream:
            stream.write("-1\t" + "x" * (line_mib << 20) + "\n")
        if worker.peak_mib() >= ENOUGH_MIB:
            break
    if worker.peak_mib() > MEMORY_MIB:
        yield f"a worker of {MEMORY_MIB} MiB took {worker.peak_mib()} MiB to refuse a long line"


main(attack, f"{MEMORY_MIB}MiB", workers=1)
