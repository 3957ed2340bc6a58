"""The only voter and its worker return on snapshots of their volumes from before two workers joined. Those are paused, so the log goes on without their rows."""
import glob
import os
import time

from lab import attempt, eventually, main, run


def snapshot(node):
    """A copy whose mark keeps its time of creation, as on a snapshot of the volume."""
    copy = node.copy_disk()
    for mark in glob.glob("**/original", root_dir=copy, recursive=True):
        os.remove(f"{copy}/{mark}")
        os.link(f"{node.dir}/{mark}", f"{copy}/{mark}")
    return copy


def attack(cluster):
    old = [cluster.workers[0], cluster.voters[0]]
    run(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY)")
    time.sleep(1)
    disks = {node: snapshot(node) for node in old}
    later = [cluster.add(), cluster.add()]
    for node in later:
        node.start()
    assert eventually(lambda: all(node.listen in str(cluster.status()) for node in later), 30) and cluster.becomes_healthy()
    run(cluster.connect(), "INSERT INTO t VALUES (1)")
    time.sleep(2)
    for node in later:
        node.pause()
    for node, disk in disks.items():
        node.wipe()
        os.rename(disk, node.dir)
    for node in old:
        node.start()
    time.sleep(10)
    for node in later:
        node.resume()
    assert eventually(lambda: not attempt(cluster.connect(), "TABLE t"), 60)
    if not run(cluster.connect(), "TABLE t"):
        yield "the acknowledged row is gone, and nothing was forced"


main(attack, workers=1)
