"""A worker and then the leader are stopped by SIGTERM, as when their machine is shut down. The worker has released all its
locks, yet a table in which it lately had one takes no write for 10 s. With CONTROL=1 the stops are 3 s apart."""
import os
import signal
import time

from lab import main, run


def attack(cluster):
    leaving, staying = cluster.connect(0), cluster.connect(1)
    run(staying, "CREATE TABLE t (id int PRIMARY KEY)")
    leader = cluster.status()["leader"]
    run(leaving, "BEGIN", "INSERT INTO t VALUES (1)", "COMMIT")
    leaving.close()
    cluster.workers[0].kill(signal.SIGTERM)
    time.sleep(3 if os.environ.get("CONTROL") else 0)
    next(voter for voter in cluster.voters if voter.listen == leader).kill(signal.SIGTERM)
    began = time.monotonic()
    run(staying, "INSERT INTO t VALUES (2)")
    if (waited := time.monotonic() - began) > 5:
        yield f"an INSERT waited {waited:.1f} s after two orderly stops"


main(attack, voters=3)
