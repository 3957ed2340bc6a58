"""With the voters down, a raised staleness bound serves nothing if one worker is down too, though every shard has two live replicas."""
import time

from lab import attempt, eventually, main, run


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", "SET weir.max_staleness = '1h'")
    cluster.workers[2].kill()
    assert eventually(lambda: run(db, "SELECT 1 FROM weir_workers WHERE NOT up"), 20)
    cluster.voters[0].kill()
    time.sleep(2)
    if not eventually(lambda: not attempt(db, "SELECT * FROM t"), 15):
        yield "no read was answered for 15 s, under a bound of an hour"


main(attack)
