"""The only voter and its worker return on disks from before two workers joined. Those are paused, so the log goes on without their rows."""
import time

from lab import attempt, eventually, main, run


def attack(cluster):
    old = [cluster.workers[0], cluster.voters[0]]
    run(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY)")
    disks = {node: node.copy_disk() for node in old}
    later = [cluster.add(), cluster.add()]
    for node in later:
        node.start()
    assert eventually(lambda: all(node.listen in str(cluster.status()) for node in later), 30) and cluster.becomes_healthy()
    run(cluster.connect(), "INSERT INTO t VALUES (1)")
    time.sleep(2)
    for node in later:
        node.pause()
    for node, disk in disks.items():
        node.restore_disk(disk)
    for node in old:
        node.start()
    time.sleep(10)
    for node in later:
        node.resume()
    assert eventually(lambda: not attempt(cluster.connect(), "TABLE t"), 60)
    if not run(cluster.connect(), "TABLE t"):
        yield "the acknowledged row is gone, and nothing was forced"


main(attack, workers=1)
