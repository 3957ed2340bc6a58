"""One INSERT whose rows, times their indexes, exceed the room on every disk is acknowledged. Then no table can be read, and no
DROP TABLE helps. It mounts small disks, and so needs root."""
import os, shutil, subprocess, sys, time

from lab import attempt, eventually, main, run


def small_disks(cluster):
    for worker in cluster.workers:
        os.makedirs(worker.dir)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=70m", "tmpfs", worker.dir], check=True)


def attack(cluster):
    try:
        client = cluster.connect(options="-c statement_timeout=15000")
        run(client, "CREATE TABLE other (id int PRIMARY KEY)", "INSERT INTO other VALUES (1)",
            "CREATE TABLE t (id int PRIMARY KEY, body bytea, " + ", ".join(f"c{n} int DEFAULT 1" for n in range(7)) + ")",
            *(f"CREATE INDEX ON t (c{n})" for n in range(7)))
        try:
            client.execute("INSERT INTO t (id, body) VALUES " + ", ".join(["(%s, %b)"] * 100),
                           [value for n in range(100) for value in (n, os.urandom(140_000))])
        except Exception as error:
            print(error, file=sys.stderr)
        attempt(client, "DROP TABLE t")
        if not eventually(lambda: not attempt(client, "INSERT INTO other VALUES (2) ON CONFLICT DO NOTHING"), 25):
            yield "another table cannot be written, even after the large one was dropped"
    finally:
        for worker in cluster.workers:
            worker.kill()
            subprocess.run(["umount", worker.dir])


main(attack, prepare=small_disks)
