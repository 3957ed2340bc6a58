"""An overload of one view is refused within about 3 s. The same reads, spread over 64 views, are queued for many seconds."""
import contextlib
import os
import random
import struct
import time

import psycopg
from lab import eventually, main, meanwhile, run, wire

RACE = "A fast worker may answer all the reads that these connections can have waiting."
VIEWS, KEYS, ROWS, CONNECTIONS, DEPTH = 64, 100, 2000, 64, 128


def miss():
    """No two reads have the same parameters."""
    values = [str(n).encode() for n in (random.randrange(KEYS), random.getrandbits(40))]
    body = f"\0v{random.randrange(VIEWS)}\0\0\0\0\2".encode() + b"".join(struct.pack("!i", len(it)) + it for it in values) + b"\0\0"
    return wire.message(b"B", body) + wire.execute() + wire.SYNC


def longest_wait(client, deadline):
    """Of the reads that were answered."""
    longest = 0
    while (sent := time.monotonic()) < deadline and not client.broken:
        os.write(client.fileno(), b"".join(miss() for _ in range(DEPTH)))
        for _ in range(DEPTH):
            with contextlib.suppress(psycopg.Error):
                wire.ask(client)
                longest = max(longest, time.monotonic() - sent)
    return longest


def attack(cluster):
    run(cluster.connect(), "CREATE TABLE t (k int, n int, body text, PRIMARY KEY (k, n))",
        f"INSERT INTO t SELECT k, n, 'word' || n FROM generate_series(0, {KEYS - 1}) k, generate_series(1, {ROWS}) n", "BEGIN",
        *(f"CREATE MATERIALIZED VIEW v{n} WITH (key = 'k') AS SELECT k, n, body FROM t WHERE n <> {n}" for n in range(VIEWS)), "COMMIT")
    reads = [wire.parse(f"SELECT count(*) FROM v{n} WHERE k = $1 AND md5(body || $2::text) < '1'", f"v{n}") for n in range(VIEWS)]
    clients = [cluster.connect(sslmode="disable") for _ in range(CONNECTIONS)]
    for client in clients:
        wire.ask(client, *reads, wire.SYNC)
    waits, deadline = [], time.monotonic() + 12
    for client in clients:
        meanwhile(lambda client=client: waits.append(longest_wait(client, deadline)))
    eventually(lambda: len(waits) == CONNECTIONS, 40)
    if waits and (typical := sorted(waits)[len(waits) // 2]) > 6:
        yield f"half of the connections had a read that was answered after {typical:.1f} s or more"


main(attack, "2GiB", workers=1)
