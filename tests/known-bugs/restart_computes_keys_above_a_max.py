"""After all workers restart, saved heavy keys are computed again if a write since their checkpoint has raised a `max` beneath them."""
from lab import attempt, eventually, main, metric, run

RACE = "The keys may be saved again between the writes and the restart."
TOPICS, STORIES = 2, 40000


def attack(cluster):
    def total(name):
        return sum(metric(worker, name) for worker in cluster.workers)

    db = cluster.connect()
    reads = [f"SELECT * FROM liveliest WHERE topic = {topic} ORDER BY comments DESC, story LIMIT 5" for topic in range(TOPICS)]
    run(db, "CREATE TABLE stories (id bigint PRIMARY KEY, topic bigint NOT NULL)", "CREATE TABLE comments (id bigint PRIMARY KEY, story bigint NOT NULL)",
        f"INSERT INTO stories SELECT n, n % {TOPICS} FROM generate_series(1, {STORIES}) n",
        f"INSERT INTO comments SELECT n, 1 + n % {STORIES} FROM generate_series(1, {2 * STORIES}) n",
        """CREATE MATERIALIZED VIEW liveliest WITH (key = 'topic') AS SELECT s.topic, d.* FROM stories s
           JOIN (SELECT story, count(*) AS comments, max(id) AS latest FROM comments GROUP BY story) d ON d.story = s.id""",
        "CREATE INDEX ON liveliest (topic, comments DESC, story)")
    if attempt(db, *reads) or not eventually(lambda: total("weir_heavy_keys_saved") >= 2 * TOPICS, 40):
        return
    attempt(db, f"INSERT INTO comments SELECT {10 * STORIES} + n, n FROM generate_series(1, 30) n", *reads)
    for worker in cluster.workers:
        worker.kill()
    for worker in cluster.workers:
        worker.start()
    if cluster.becomes_healthy() and not attempt(cluster.connect(), *reads) and (computed := total("weir_heavy_keys_computed_total")):
        yield f"{TOPICS} saved keys were computed {computed:.0f} times after the restart"


main(attack)
