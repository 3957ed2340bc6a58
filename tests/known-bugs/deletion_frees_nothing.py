"""On a disk that inserts have filled, deleting a third of a table's rows makes no room for new ones. It mounts a small disk, and
so needs root."""
import os, subprocess

from lab import attempt, eventually, main, run


def small_disk(cluster):
    os.makedirs(cluster.workers[0].dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", cluster.workers[0].dir], check=True)


def attack(cluster):
    def add(rows):
        try:
            client.execute("INSERT INTO t (body) SELECT unnest(%b::bytea[])", [[os.urandom(50_000) for _ in range(rows)]])
        except Exception as error:
            assert error.sqlstate == "53100", error
            return False
        return True

    try:
        client = cluster.connect()
        run(client, "CREATE TABLE t (id serial PRIMARY KEY, body bytea)")
        for rows in 80, 10, 1:
            while eventually(lambda: add(rows), 1):
                pass
        for rest in range(0, 12, 3):
            assert eventually(lambda: not attempt(client, f"DELETE FROM t WHERE id % 12 = {rest}"), 5)
        if not eventually(lambda: add(200), 45):
            yield "a third of the rows were deleted, and a tenth could not be added"
    finally:
        cluster.workers[0].kill()
        subprocess.run(["umount", cluster.workers[0].dir])


main(attack, workers=1, prepare=small_disk)
