"""At the default level, a SKIP LOCKED that comes up short is run again for each new job, and then takes read locks on the whole
queue. They outlast the statement, so producers and other consumers wait while its client works on the jobs.
With CONTROL=1 the limit is 1, so it never comes up short."""
import collections
import os
import time

from lab import attempt, main, meanwhile, run

POP = f"SELECT id FROM jobs ORDER BY id LIMIT {1 if os.environ.get('CONTROL') else 10_000} FOR UPDATE SKIP LOCKED"
PUSH = "INSERT INTO jobs DEFAULT VALUES"


def attack(cluster):
    run(cluster.connect(), "CREATE TABLE jobs (id serial PRIMARY KEY)", *[PUSH] * 10)
    end, waits, outcomes = time.monotonic() + 15, {POP: [], PUSH: []}, collections.Counter()

    def timed(db, statement):
        began = time.monotonic()
        rows = run(db, statement)
        waits[statement].append(time.monotonic() - began)
        return rows

    def produce(db):
        while time.monotonic() < end:
            timed(db, PUSH)
            time.sleep(0.01)

    def consume(db):
        while time.monotonic() < end:
            run(db, "BEGIN")
            ids = ", ".join(str(job) for job, in timed(db, POP))
            time.sleep(2 if ids else 0.1)
            error = attempt(db, f"DELETE FROM jobs WHERE id IN ({ids or 0})", "COMMIT")
            outcomes[error.sqlstate if error else "committed"] += bool(ids) and time.monotonic() < end

    clients = [(work, cluster.connect(n)) for work in (produce, consume) for n in range(3)]
    for wait in [meanwhile(lambda work=work, db=db: work(db)) for work, db in clients]:
        wait()
    print(f"consumers: {dict(outcomes)}; jobs made: {len(waits[PUSH])}; longest waits: {[round(max(it), 2) for it in waits.values()]}")
    for statement, times in waits.items():
        if len(long := [it for it in times if it > 1.5]) > 3:
            yield f"{statement} waited {len(long)} times, for up to {max(long):.1f} s"
    if not outcomes["committed"]:
        yield "no consumer finished a job for as long as new ones came"


main(attack)
