"""Two workers of three are drained and stopped, and the voter restarts before it has removed them.
The new epoch waits for half of the members, so the schema cannot be changed."""
from lab import attempt, eventually, main, run


def attack(cluster):
    run(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY)")
    for worker in cluster.workers[1:]:
        drained = cluster.command("drain", "--fewer-replicas", worker.listen)
        assert drained.returncode == 0, drained
    for node in cluster.voters + cluster.workers[1:]:
        node.kill()
    cluster.voters[0].start()
    db = cluster.connect()
    assert eventually(lambda: not attempt(db, "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING"), 30)
    if not eventually(lambda: not attempt(db, "ALTER TABLE t ADD n int"), 15):
        yield "writes go on, but the schema could not be changed for 15 s"


main(attack)
