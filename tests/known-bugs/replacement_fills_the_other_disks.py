"""The shards of a worker that is cut off are copied to disks that have no room for them, and writes stop. This takes root."""
import os
import shutil
import subprocess
import time

from lab import attempt, eventually, main, run

RACE = "The stores must have settled before their disks are nearly filled."


def small_disks(cluster):
    for worker in cluster.workers:
        os.mkdir(worker.dir)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", worker.dir], check=True)


def free_mib(worker):
    return shutil.disk_usage(worker.dir).free >> 20


def attack(cluster):
    db, (first, *others) = cluster.connect(1), cluster.workers
    run(db, "CREATE TABLE big (id int PRIMARY KEY, body bytea)")
    with db.cursor().copy("COPY big FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["int4", "bytea"])
        for n in range(12000):
            copy.write_row((n, os.urandom(20000)))
    if not eventually(lambda: min(map(free_mib, cluster.workers)) > 370, 120):
        return
    run(db, "ALTER SYSTEM SET weir.give_up_after = '10s'", "SET statement_timeout = '2s'")
    for worker in others:
        subprocess.run(["fallocate", "-l", f"{max(1, free_mib(worker) - 35)}M", f"{worker.dir}/other"], check=False)
    if attempt(db, "INSERT INTO big VALUES (-1, 'x')"):
        return
    cluster.cut([first], others)
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        time.sleep(1)
        if (error := attempt(db, "UPDATE big SET body = body || 'x' WHERE id = -1")) and error.sqlstate == "53100":
            yield f"the other disks had 35 MiB free and now have {[free_mib(worker) for worker in others]}, and a small write gets 53100"
            return


main(attack, workers=4, prepare=small_disks)
