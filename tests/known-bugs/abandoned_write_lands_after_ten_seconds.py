"""A write whose connection was lost takes effect after its client has checked.

A worker is paused. Its client times out, closes the connection, waits 12 s, finds no effect through another worker, and writes a
newer value. The worker goes on, reads the old statement from the closed socket, and commits it over the newer value.

CONTROL=1 pauses nothing.
"""

import os
import time

import lab


def attack(cluster):
    other, worker = cluster.connect(1), cluster.workers[0]
    lab.run(other, "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'first')")
    client = cluster.connect(0)
    lab.run(client, "SELECT * FROM t")
    if not os.environ.get("CONTROL"):
        worker.pause()
    time.sleep(0.2)
    client.pgconn.send_query(b"UPDATE t SET v = 'abandoned' WHERE id = 1")
    time.sleep(1)
    client.close()
    time.sleep(12)
    checked = lab.run(other, "SELECT v FROM t FOR UPDATE")
    lab.run(other, "UPDATE t SET v = 'newest' WHERE id = 1")
    worker.resume()
    time.sleep(5)
    if (rows := lab.run(other, "SELECT v FROM t")) != [("newest",)]:
        yield f"the check after 12 s saw {checked}, 'newest' was acknowledged, and the row is now {rows}"


lab.main(attack, "256MiB")
