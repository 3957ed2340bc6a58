"""Once another program has kept a worker's disk full for some seconds, `DROP TABLE` succeeds and frees nothing. This takes root."""
import contextlib
import os
import shutil
import subprocess
import time

from lab import attempt, eventually, main, run

RACE = "The other program must take the worker's reserve between a flush that fails and the next."


def small_disk(cluster):
    os.mkdir(folder := cluster.workers[0].dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", folder], check=True)


def attack(cluster):
    db, folder = cluster.connect(), cluster.workers[0].dir
    run(db, "CREATE TABLE kept (id int PRIMARY KEY, body text)", "CREATE TABLE junk (id int PRIMARY KEY, body text)",
        *(f"INSERT INTO junk VALUES ({n}, '{os.urandom(250000).hex()}')" for n in range(60)), "SET statement_timeout = '5s'")
    time.sleep(12)  # The store is flushed.
    with open(f"{folder}/other", "ab", buffering=0) as other:
        deadline = time.monotonic() + 24
        while time.monotonic() < deadline:
            attempt(db, f"INSERT INTO kept VALUES ({time.monotonic_ns() % 10**9}, '{os.urandom(5000).hex()}')")
            with contextlib.suppress(OSError):
                other.write(bytes(shutil.disk_usage(folder).free))
            time.sleep(0.05)
    if not attempt(db, "SET statement_timeout = '20s'", "DROP TABLE junk") and not eventually(lambda: shutil.disk_usage(folder).free > 8 << 20, 75):
        yield f"75 s after a DROP of 30 MB, the disk has {shutil.disk_usage(folder).free >> 10} KiB free"


main(attack, "256MiB", workers=1, prepare=small_disk)
