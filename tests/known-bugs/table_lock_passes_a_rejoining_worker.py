"""A worker is paused until it has been given up on. On its return it runs an `INSERT` before it is a member again, and a `LOCK
TABLE` that is sent after that is granted at once. Both commit. With CONTROL=1 the `INSERT` waits until it has rejoined."""
import os
import time

from lab import attempt, eventually, main, run


def attack(cluster):
    closer, worker = cluster.connect(2), cluster.workers[1]
    run(closer, "CREATE TABLE entries (id int PRIMARY KEY)", "ALTER SYSTEM SET weir.give_up_after = '1s'")
    for nth in range(3):
        writer = cluster.connect(1)
        worker.pause()
        assert eventually(lambda: worker.listen not in cluster.command("status").stdout, 120)
        worker.resume()
        time.sleep(3 if os.environ.get("CONTROL") else 0)
        while attempt(writer, "BEGIN ISOLATION LEVEL READ COMMITTED", f"INSERT INTO entries VALUES ({nth})"):
            pass
        refused = attempt(closer, "BEGIN; LOCK TABLE entries NOWAIT; COMMIT")
        if not attempt(writer, "COMMIT") and not refused:
            yield "LOCK TABLE was granted beside an open writer, and both committed"
            return
        time.sleep(2)
        assert cluster.becomes_healthy()


main(attack, workers=4)
