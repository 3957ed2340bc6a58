"""Two machines each have a voter and a worker, and a third has a voter. One of the two is dead.
After a clean reboot of the other the log stays down, since no worker has run all the while."""
import contextlib
import signal
import time
from pathlib import Path

import psycopg
from lab import attempt, eventually, main, run

RACE = "The log must still count the rebooted worker as up."


def writes(cluster):
    with contextlib.suppress(psycopg.Error), cluster.connect(1, connect_timeout=3) as db:
        return not attempt(db, "SET statement_timeout = '3s'", "INSERT INTO t VALUES (1)")


def attack(cluster):
    run(cluster.connect(), "CREATE TABLE t (n int)")
    time.sleep(3)
    cluster.voters[0].kill()
    cluster.workers[0].kill()
    time.sleep(4)
    if not eventually(lambda: writes(cluster), 30):
        return
    machine = [cluster.voters[1], cluster.workers[1]]
    receipts = {path for node in machine for path in node.receipts()}
    for node in machine:
        node.process.send_signal(signal.SIGTERM)
    for node in machine:
        node.process.wait()
    for path in receipts:
        Path(path).unlink(missing_ok=True)
    for node in machine:
        node.start()
    if not eventually(lambda: writes(cluster), 25):
        yield "two voters of three are up on their own folders, and nothing can be written after 25 s"


main(attack, voters=3, workers=2)
