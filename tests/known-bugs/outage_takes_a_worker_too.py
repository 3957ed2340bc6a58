"""A raised staleness bound serves nothing if a worker has died together with the voters, though every shard has two live replicas."""
import time

from lab import attempt, eventually, main, run


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", "SET weir.max_staleness = '1h'")
    cluster.voters[0].kill()
    cluster.workers[2].kill()
    time.sleep(2)
    if not eventually(lambda: not attempt(db, "SELECT * FROM t"), 15):
        yield "no read was answered for 15 s, under a bound of an hour"


main(attack)
