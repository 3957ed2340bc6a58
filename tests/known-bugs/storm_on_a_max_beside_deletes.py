"""A hundred readers of a cold view with `max(at)` get next to no answers, if writers also delete old rows. There is no fault."""
import collections
import itertools
import random
import time

from lab import attempt, main, meanwhile, run

RACE = "A fast machine may compute a key between two deletes."
GROUPS, TOPICS, STORIES, PART, SECONDS = 40, 400, 400000, 20000, 30


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE TABLE stories (id int PRIMARY KEY, topic int NOT NULL)", "CREATE TABLE topics (id int PRIMARY KEY, grp int NOT NULL)",
        "CREATE TABLE votes (id int PRIMARY KEY, story int NOT NULL, at int NOT NULL)",
        f"INSERT INTO topics SELECT n, n % {GROUPS} FROM generate_series(0, {TOPICS - 1}) n")
    for first in range(0, STORIES, PART):
        numbers = f"generate_series({first}, {first + PART - 1}) n"
        run(db, f"INSERT INTO stories SELECT n, n % {TOPICS} FROM {numbers}", f"INSERT INTO votes SELECT n, n, -n FROM {numbers}")
    run(db, """CREATE MATERIALIZED VIEW activity WITH (key = 'topic') AS
               SELECT topic, count(*), max(at) FROM stories s JOIN votes v ON v.story = s.id GROUP BY topic""",
        "CREATE MATERIALIZED VIEW page WITH (key = 'grp') AS SELECT grp, topic, count, max FROM topics t JOIN activity ON topic = t.id")
    end, ids, outcomes = time.time() + SECONDS, itertools.count(STORIES), collections.Counter()

    def write(worker):
        writer = cluster.connect(worker)
        while time.time() < end:
            votes = (f"({number}, {random.randrange(STORIES)}, {number})" for number in itertools.islice(ids, 10))
            attempt(writer, f"INSERT INTO votes VALUES {', '.join(votes)}")
            attempt(writer, f"DELETE FROM votes WHERE id = {random.randrange(STORIES)}")
            time.sleep(random.expovariate(2))

    def read(worker):
        reader = cluster.connect(worker, options="-c statement_timeout=10s")
        while time.time() < end:
            outcomes["failed" if attempt(reader, f"SELECT * FROM page WHERE grp = {random.randrange(GROUPS)}") else "answered"] += 1
            time.sleep(0.5)

    for wait in [meanwhile(lambda work=work, nth=nth: work(nth % 3)) for nth, work in enumerate([write] * 30 + [read] * 100)]:
        wait()
    if outcomes["answered"] < outcomes["failed"]:
        yield f"only {outcomes['answered']} of {outcomes.total()} reads were answered"


main(attack, "256MiB")
