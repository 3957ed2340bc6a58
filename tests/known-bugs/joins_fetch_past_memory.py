"""A join fetches rows ahead for many keys, and counts 1 KiB for each though it may hold 16. Open cursors keep them."""
import time

from lab import attempt, main, run

# So few keys, with rows of this size, are not counted at all.
ROWS, ROW_BYTES, KEYS = 2000, 15000, 15
CLIENTS, CURSORS_EACH, SECONDS = 400, 4, 25
MEMORY_MIB, ENOUGH_MIB = 128, 200


def attack(cluster):
    db, worker, clients, cursors = cluster.connect(), cluster.workers[0], [], 0
    run(db, "CREATE TABLE t (id int PRIMARY KEY, body text)")
    for first in range(0, ROWS, 100):
        run(db, f"INSERT INTO t SELECT i, repeat('x', {ROW_BYTES}) FROM generate_series({first}, {first + 99}) i")
    deadline = time.monotonic() + SECONDS
    while len(clients) < CLIENTS and worker.peak_mib() < ENOUGH_MIB and time.monotonic() < deadline:
        statements = ["SET statement_timeout = '5s'", "BEGIN"]
        for number in range(CURSORS_EACH):
            first = (cursors + number) * KEYS % (ROWS - KEYS)
            # Each row is costly, so a batch ends before it has used up what was fetched.
            query = f"SELECT length(repeat(body, 40)) FROM generate_series({first}, {first + KEYS - 1}) k JOIN t ON id = k"
            statements += [f"DECLARE c{number} CURSOR FOR {query}", f"FETCH 1 FROM c{number}"]
        clients.append(cluster.connect())
        if not attempt(clients[-1], *statements):
            cursors += CURSORS_EACH
    if worker.peak_mib() > MEMORY_MIB:
        yield f"a worker of {MEMORY_MIB} MiB took {worker.peak_mib()} MiB for {cursors} cursors over a join"


main(attack, f"{MEMORY_MIB}MiB", workers=1)
