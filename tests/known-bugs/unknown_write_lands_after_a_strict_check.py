"""A write that ended in `40003` still takes effect after its client has checked, so a payment is made twice.

Two of three voters are paused, so the leader appends the entry and cannot commit it. The client gets `40003`. When the voters
go on, its strict read finds no payment, so it pays again. The first entry then commits too.
Right: after `40003` a client may "check" (docs/promises.md), and the write does not take effect after that.
Cause, by reading: only requests expire, and not an entry that has been appended. The leader proves its committed position as
soon as a majority answers a heartbeat, while that older entry is still on its way to their disks
(crates/log/src/voter/leadership.rs).

CONTROL=1 waits three seconds before it checks.
"""

import os
import time

import lab
import psycopg

ITEMS = 3000  # They widen the gap. It shows with none, too.


def count(db):
    for _ in range(1000):
        try:
            return lab.run(db, "SELECT count(*) FROM payments WHERE invoice = 7")[0][0]
        except psycopg.errors.CannotConnectNow:
            time.sleep(0.001)
    raise TimeoutError


def attack(cluster):
    db = cluster.connect()
    lab.run(db, "CREATE TABLE payments (id int PRIMARY KEY, invoice int)", "CREATE TABLE items (body text)")
    lab.run(db, "SET weir.consistency = 'strict'")
    for turn in range(1, 6):
        assert cluster.becomes_healthy()
        leader = next(it["address"] for it in cluster.status()["voters"] if "leader" in str(it["role"]).lower())
        followers = [it for it in cluster.voters if it.listen != leader]
        lab.run(db, "DELETE FROM payments", "BEGIN", "INSERT INTO payments VALUES (1, 7)")
        lab.run(db, f"INSERT INTO items SELECT repeat('x', 1000) FROM generate_series(1, {ITEMS})")
        for voter in followers:
            voter.pause()
        error = lab.attempt(db, "COMMIT")
        for voter in followers:
            voter.resume()
        assert error.sqlstate == "40003"
        if os.environ.get("CONTROL"):
            time.sleep(3)
        if count(db) == 0:
            lab.run(db, "INSERT INTO payments VALUES (2, 7)")
        time.sleep(2)
        if count(db) != 1:
            yield f"try {turn}: after 40003 the check found no payment, and after one retry there are {count(db)}"
            return


lab.main(attack, "256MiB", voters=3)
