"""Four workers stop one by one, with more written in between than their tails hold, and the only voter loses its disk. No position has every shard, so nothing is served again."""
import signal

from lab import attempt, eventually, main, run


def attack(cluster):
    db = cluster.connect(3)
    run(db, "CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t SELECT generate_series(1, 1000)")
    keys = iter(range(1001, 2000))
    for worker in cluster.workers[:3]:
        worker.kill(signal.SIGTERM)
        assert eventually(lambda: not attempt(db, f"INSERT INTO t VALUES ({next(keys)}, repeat('x', 9000000))"), 60)
    cluster.workers[3].kill(signal.SIGTERM)
    cluster.voters[0].wipe()
    for node in cluster.nodes:
        node.start()
    if not cluster.becomes_healthy(45):
        yield f"every worker runs on its intact folder, but {cluster.status()['problems'][-1]}"


main(attack, workers=4)
