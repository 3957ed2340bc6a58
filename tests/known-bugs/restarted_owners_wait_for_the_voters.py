"""While the voters are down, a read of a heavy key whose two owners have restarted never ends, though `weir.max_staleness` allows it."""
import time

from lab import attempt, eventually, main, metric, run

RACE = "The two restarted workers must share a key, and have saved it."
TOPICS, ROWS = 16, 18000


def saved(worker):
    return metric(worker, "weir_heavy_keys_saved")


def attack(cluster):
    db, reads = cluster.connect(), [f"SELECT sum FROM totals WHERE topic = {topic}" for topic in range(TOPICS)]
    run(db, "ALTER SYSTEM SET weir.max_staleness = '1h'", "CREATE TABLE votes (id int PRIMARY KEY, topic int NOT NULL, points int NOT NULL)",
        "CREATE MATERIALIZED VIEW totals WITH (key = 'topic') AS SELECT topic, sum(points) FROM votes GROUP BY topic",
        *(f"INSERT INTO votes SELECT {topic * ROWS} + n, {topic}, 1 FROM generate_series(1, {ROWS}) n" for topic in range(TOPICS)))
    attempt(db, *reads)
    eventually(lambda: sum(map(saved, cluster.workers)) >= 2 * TOPICS, 40)
    owners = [cluster.workers[0], max(cluster.workers[1:], key=saved)]
    reader = cluster.connect(next(n for n, worker in enumerate(cluster.workers) if worker not in owners))
    run(reader, "SET statement_timeout = '10s'")
    cluster.voters[0].kill()
    time.sleep(3)
    for owner in owners:
        owner.kill()
    for owner in owners:
        owner.start()
    time.sleep(3)
    error = attempt(reader, *reads)
    if error and error.sqlstate == "57014" and not attempt(reader, "SELECT points FROM votes WHERE id = 1"):
        yield "a worker that serves tables gave no answer for a heavy key in 10 s"


main(attack, workers=5)
