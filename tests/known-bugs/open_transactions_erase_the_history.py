"""A store keeps 4,096 positions for the whole cluster. While open transactions have them all, the past that `weir.history` promises is lost."""
import contextlib
import resource
import time

import psycopg
from lab import attempt, main, meanwhile, run

RACE = "On a slow machine the transactions may read too seldom to keep their positions."
READ = "SELECT id, random() FROM pages"


def attack(cluster):
    db, readers = cluster.connect(), []
    run(db, "CREATE TABLE pages AS SELECT 1 AS id", "CREATE TABLE notes AS SELECT 1 AS id", "CREATE TABLE ticks AS SELECT 0 AS n")

    def keep_reading():
        with contextlib.suppress(psycopg.Error):
            while True:
                began = time.monotonic()
                for reader in readers.copy():
                    attempt(reader, READ)
                time.sleep(max(0, began + 8 - time.monotonic()))

    def write_for(seconds):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            attempt(db, "UPDATE ticks SET n = n + 1")
            time.sleep(0.05)

    meanwhile(keep_reading)
    deadline = time.monotonic() + 100
    while len(readers) < 4400:
        if time.monotonic() > deadline:
            return
        attempt(reader := cluster.connect(len(readers) % 3, sslmode="disable"), f"BEGIN; {READ}")
        readers.append(reader)
        attempt(db, "UPDATE ticks SET n = n + 1")
    write_for(25)
    [(before,)] = run(db, "SELECT now()::text")
    attempt(db, "DELETE FROM notes")
    write_for(38)  # Any position can be read for half a minute.
    errors = [attempt(cluster.connect(worker), f"SET weir.as_of = '{before}'", "SELECT * FROM notes") for worker in range(3)]
    if all(error and error.sqlstate == "55000" for error in errors):
        yield f"no worker can read the rows of 40 s ago: {errors[0]}"


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
main(attack)
