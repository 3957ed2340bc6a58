"""The log goes back to before a worker was removed, and is forced to go on with that worker alone. The other one has heard from no voter
since, and serves a view that has been replaced, under a raised staleness bound."""
import time

from lab import attempt, eventually, main, run


def attack(cluster):
    (voter,), (stayed, removed) = cluster.voters, cluster.workers
    db = cluster.connect()
    run(db, "CREATE VIEW edition AS SELECT 1 n", "SET weir.max_staleness = '1h'")
    disks = {node: node.copy_disk() for node in (removed, voter)}
    assert cluster.command("drain", removed.listen, "--fewer-replicas").returncode == 0
    removed.kill()
    assert eventually(lambda: removed.listen not in str(cluster.status()), 30)
    time.sleep(1)
    stayed.pause()
    for node, disk in disks.items():
        node.restore_disk(disk)
        node.start()
    assert eventually(lambda: "1 silent" in str(cluster.status()), 30)
    time.sleep(2)
    assert cluster.command("force-recovery", voter.listen).returncode == 0
    assert eventually(lambda: cluster.status().get("leader"), 30)
    other = cluster.connect(1)
    assert eventually(lambda: not attempt(other, "CREATE OR REPLACE VIEW edition AS SELECT 2 n"), 30)
    voter.kill()
    stayed.resume()
    if eventually(lambda: db.execute("SELECT n FROM edition").fetchall() == [(1,)], 10):
        yield "the old view was served after its replacement had completed"


main(attack, workers=2)
