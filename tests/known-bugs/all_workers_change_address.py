"""Every worker is started on its own folder, at a new address. Each is taken for a new member, and no shard is served."""
import os
import signal

from lab import attempt, eventually, main, run


def attack(cluster):
    run(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", "ALTER SYSTEM SET weir.give_up_after = '5s'")
    old = list(cluster.workers)
    for node in old:
        node.kill(signal.SIGTERM)
    for node in old:
        moved = cluster.add()
        os.rename(node.dir, moved.dir)
        moved.start()
    assert eventually(lambda: all(node.listen in str(cluster.status()) for node in cluster.workers[3:]), 30)
    if not eventually(lambda: not attempt(cluster.connect(3, options="-c statement_timeout=5s"), "TABLE t"), 30):
        yield "every folder is intact and running, but the table is not served"


main(attack)
