"""All machines lose power under writes, and two voters of three come back on snapshots. The third was down.
The cluster goes on without the last acknowledged rows."""
import contextlib
import os
import time
from pathlib import Path

import psycopg
from lab import attempt, eventually, main, meanwhile, run

RACE = "No row is lost if a worker has saved its copy of the log just before the crash."


def snapshot(voter):
    """A snapshot of a volume keeps the time at which the voter's mark was created. So does a link."""
    copy, mark = voter.copy_disk(), Path(voter.dir, "log/original")
    with contextlib.suppress(FileNotFoundError):
        os.remove(f"{copy}/log/original")
        os.link(mark, f"{copy}/log/original")
    return copy


def insert_until_power_loss(cluster, table):
    db, acknowledged = cluster.connect(), []

    def write():
        with contextlib.suppress(psycopg.Error):
            while not attempt(db, f"INSERT INTO {table} VALUES ({len(acknowledged)})"):
                acknowledged.append(True)

    written, receipts = meanwhile(write), {path for node in cluster.nodes for path in node.receipts()}
    eventually(lambda: len(acknowledged) > 50, 20)
    for node in cluster.nodes:
        node.process.kill()
    for node in cluster.nodes:
        node.process.wait()
    written()
    for path in receipts:
        Path(path).unlink(missing_ok=True)
    return len(acknowledged)


def count(cluster, table):
    with contextlib.suppress(psycopg.Error):
        return run(cluster.connect(connect_timeout=5), "SET statement_timeout = '10s'", f"SELECT count(*) FROM {table}")[0][0]


def attack(cluster):
    db, (*restored, away) = cluster.connect(), cluster.voters
    run(db, *(f"CREATE TABLE {table} (id int PRIMARY KEY)" for table in "abc"))
    for table in "abc":
        time.sleep(3)  # The voters mark their folders.
        copies, receipts = [snapshot(voter) for voter in restored], away.receipts()
        away.kill()
        for path in receipts:
            Path(path).unlink(missing_ok=True)
        time.sleep(2)  # The others may need an election.
        acknowledged = insert_until_power_loss(cluster, table)
        for voter, copy in zip(restored, copies, strict=True):
            voter.wipe()
            os.rename(copy, voter.dir)
        for node in cluster.nodes:
            node.start()
        if not cluster.becomes_healthy(30) or (kept := count(cluster, table)) is None:
            return  # It is right to wait for an operator.
        if kept < acknowledged:
            yield f"the cluster is healthy, and has {kept} of {acknowledged} acknowledged rows"
            return


main(attack, "256MiB", voters=3)
