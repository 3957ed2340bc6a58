"""Small writes beside readers make a view of totals of totals read far more rows than computing it for each read would."""
import random
import threading
import time

from lab import attempt, main, meanwhile, metric, run

RACE = "The faster the workers follow, the more reads they answer for the same work."
VOTES, WRITES = 45000, 75


def attack(cluster):
    db, dice, stop = cluster.connect(), random.Random(1), threading.Event()
    run(db, "CREATE TABLE users (id int PRIMARY KEY, team int)", "CREATE TABLE stories (id int PRIMARY KEY, topic int, score int)",
        "CREATE TABLE votes (id int PRIMARY KEY, story int, voter int, points int)",
        "INSERT INTO users SELECT n, n % 5 FROM generate_series(0, 399) n",
        "INSERT INTO stories SELECT n, n % 12, 1 FROM generate_series(0, 1499) n",
        f"INSERT INTO votes SELECT n, n * 37 % 1500, (n * 13 + n / 11) % 400, n % 7 FROM generate_series(1, {VOTES}) n",
        """CREATE MATERIALIZED VIEW teams WITH (key = 'team') AS SELECT team, count(*), sum(votes), max(points) FROM
           (SELECT u.team, s.topic, count(s.score) AS votes, sum(v.points) AS points FROM votes v JOIN stories s ON s.id = v.story
            JOIN users u ON u.id = v.voter GROUP BY 1, 2) t GROUP BY team""")

    def scanned():
        return sum(metric(worker, "weir_store_rows_scanned_total") for worker in cluster.workers)

    def count_reads(worker):
        reader, reads = cluster.connect(worker), 0
        run(reader, "SET statement_timeout = '30s'")
        while not stop.wait(0.2):
            attempt(reader, "SELECT * FROM teams")
            reads += 1
        return reads

    before = scanned()
    readers = [meanwhile(lambda worker=worker: count_reads(worker)) for worker in range(len(cluster.workers))]
    for _ in range(WRITES):
        run(db, f"UPDATE stories SET topic = {dice.randrange(12)} WHERE id = {dice.randrange(1500)}")
        time.sleep(0.1)
    stop.set()
    reads, rows = sum(reader() for reader in readers), scanned() - before
    if rows > 4 * VOTES * reads:
        yield f"{WRITES} writes of one row and {reads} reads scanned {rows:.0f} rows of a table of {VOTES}"


main(attack, workers=4)
