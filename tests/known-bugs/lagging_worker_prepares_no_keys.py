"""`CREATE MATERIALIZED VIEW` returns with no notice, and without computing its heavy keys, if its worker lags as the backfill ends."""
import time

from lab import attempt, eventually, main, meanwhile, metric, run

RACE = "The worker must be paused before the backfill ends, and then take in several entries of the log at once."


def attack(cluster):
    def computed():
        return sum(metric(worker, "weir_heavy_keys_computed_total") for worker in cluster.workers)

    db, other, notices = cluster.connect(1), cluster.connect(0), []
    run(db, "CREATE TABLE votes (id int PRIMARY KEY, story int, weight int)",
        "INSERT INTO votes SELECT n, 1, n % 100 FROM generate_series(1, 100000) n", "ALTER SYSTEM SET weir.max_backfill_rate = 50000")
    db.add_notice_handler(notices.append)
    for turn in range(3):
        notices.clear()
        before = computed()
        view = f"CREATE MATERIALIZED VIEW totals WITH (key = 'story') AS SELECT story, sum(weight + {turn}) FROM votes GROUP BY story"
        made = meanwhile(lambda view=view: attempt(db, view))
        eventually(lambda: run(other, "SELECT id FROM weir_migrations"), 10)
        cluster.workers[1].pause()
        eventually(lambda: run(other, "SELECT 1 FROM pg_matviews"), 30)
        time.sleep(0.3)
        cluster.workers[1].resume()
        if not made() and not notices and computed() == before:
            yield "the view was reported complete, and its key of 100,000 rows was not computed"
            return
        if attempt(db, "DROP MATERIALIZED VIEW totals") or not cluster.becomes_healthy(20):
            return


main(attack)
