"""The voter and three of four workers return on copies, and fetch a staged COPY from the fourth, which has kept running. They lack its rows, and so give up every shard."""
import signal

from lab import attempt, eventually, main, run


def attack(cluster):
    run(cluster.connect(), "CREATE TABLE kept (id int PRIMARY KEY)", "CREATE TABLE loaded (id int PRIMARY KEY)")
    old = cluster.workers[:3] + cluster.voters
    for node in old:
        node.kill(signal.SIGTERM)
    disks = {node: node.copy_disk() for node in old}
    for node in old:
        node.start()
    assert cluster.becomes_healthy()
    db = cluster.connect(3)
    run(db, "SET weir.copy = 'staged'")
    with db.cursor().copy("COPY loaded FROM STDIN") as copy:
        copy.write("".join(f"{key}\n" for key in range(1000)))
    for node, disk in disks.items():
        node.restore_disk(disk)
    for node in old[:3]:
        node.start()
    assert eventually(lambda: all("missed some of a load" in node.logged() for node in old[:3]), 30)
    cluster.voters[0].start()

    def has_leader():
        cluster.command("force-recovery", cluster.voters[0].listen)
        return cluster.status()["leader"]

    if not eventually(has_leader, 50) or not eventually(lambda: not attempt(cluster.connect(), "TABLE kept"), 20):
        yield f"the copies had every shard, but {cluster.status()['problems'][-1]}"


main(attack, workers=4)
