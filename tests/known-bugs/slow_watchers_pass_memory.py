"""Each slow watcher gets its own copy of a large change, which is charged to no budget. So 300 take a worker far past `--memory`."""
import contextlib
import os
import socket
import time

import psycopg
from lab import attempt, main, run

RACE = "A slow worker may disconnect the first watchers before it has written to the last."


def attack(cluster):
    db, watchers = cluster.connect(), []
    run(db, "CREATE TABLE comments (id int PRIMARY KEY, story int, body text)", "CREATE INDEX ON comments (story)",
        "INSERT INTO comments SELECT n, 1, repeat('x', 1000) FROM generate_series(1, 2000) n")
    with contextlib.suppress(psycopg.Error):
        for _ in range(300):
            watchers.append(watcher := cluster.connect())
            with socket.socket(fileno=os.dup(watcher.fileno())) as link:
                link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            run(watcher, "LISTEN page; SELECT weir_watch('page', 'SELECT * FROM comments WHERE story = 1')")
    for turn in range(8):
        attempt(db, f"SET statement_timeout = '10s'; UPDATE comments SET body = repeat('{turn}', 1000)")
        time.sleep(1)
        if (peak := cluster.workers[0].peak_mib()) > 256:
            yield f"{len(watchers)} watchers took a worker of 128 MiB to {peak}"
            return


main(attack, "128MiB", workers=1)
