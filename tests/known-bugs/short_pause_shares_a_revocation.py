"""A worker that is silent for only 2 s loses all its locks in an election, if the lease of another, dead worker has ended
in those 2 s. With CONTROL=1 the dead worker had no lock."""
import os
import time

from lab import attempt, main, run


def attack(cluster):
    dead, live = cluster.connect(0), cluster.connect(1)
    leader = cluster.status()["leader"]
    run(live, "CREATE TABLE t (id int PRIMARY KEY)", "BEGIN ISOLATION LEVEL READ COMMITTED", "INSERT INTO t VALUES (1)")
    run(dead, "SELECT 1" if os.environ.get("CONTROL") else "SELECT pg_advisory_lock(1)")
    cluster.workers[0].kill()
    time.sleep(9)
    cluster.workers[1].pause()
    time.sleep(2)
    next(voter for voter in cluster.voters if voter.listen == leader).kill()
    cluster.workers[1].resume()
    time.sleep(3)
    if error := attempt(live, "COMMIT"):
        yield f"after a pause of 2 s, COMMIT got {error.sqlstate}: {error.diag.message_primary}"


main(attack, voters=3)
