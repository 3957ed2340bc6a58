"""After a migration has lost a deadlock, its session's next transaction that names one of its tables takes all its locks, even under `NOWAIT`."""
import time

from lab import attempt, main, meanwhile, run

RACE = "The migration must be the last to ask, or it may win the deadlock."
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"


def attack(cluster):
    rival, migrator = cluster.connect(), cluster.connect()
    run(rival, "CREATE TABLE t (id int)", "CREATE TABLE u (id int)", BEGIN, "LOCK t")
    run(migrator, BEGIN, "LOCK u")
    ended = meanwhile(lambda: attempt(rival, "LOCK u", "ROLLBACK"))
    time.sleep(0.3)
    attempt(migrator, "ALTER TABLE t ADD COLUMN n int", "ROLLBACK")
    ended()
    run(rival, BEGIN, "LOCK t")
    error = attempt(migrator, BEGIN, "SET LOCAL statement_timeout = '5s'", "LOCK u IN ROW EXCLUSIVE MODE NOWAIT")
    if error:
        yield f"LOCK u NOWAIT, while nobody uses u, got {error.sqlstate}: {error}"


main(attack, workers=1)
