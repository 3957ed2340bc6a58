"""While a new view prepares four or more costly keys, which nobody has read, a read of a cheap heavy key waits for one of them."""
import time

from lab import attempt, eventually, main, meanwhile, run

RACE = "The read must come while the costly keys are being computed."
VIEW = """CREATE MATERIALIZED VIEW digests WITH (key = 'folder') AS
          SELECT folder, count(*), sum(ascii(md5(repeat('x', size)))) FROM files GROUP BY folder"""


def attack(cluster):
    db, creator = cluster.connect(), cluster.connect()
    run(db, "CREATE TABLE files (id serial PRIMARY KEY, folder int NOT NULL, size int NOT NULL)", "CREATE INDEX ON files (folder, size)",
        *(f"INSERT INTO files (folder, size) SELECT {folder}, 500000 + n FROM generate_series(1, 80000) n" for folder in range(6)),
        "INSERT INTO files (folder, size) SELECT 100, 1 FROM generate_series(1, 20000)")
    meanwhile(lambda: attempt(creator, VIEW))
    eventually(lambda: run(db, "SELECT 1 FROM pg_matviews"), 60)
    time.sleep(3)
    error = attempt(db, "SET statement_timeout = '15s'", "SELECT count FROM digests WHERE folder = 100")
    if error and error.sqlstate == "57014":
        yield "a folder of 20,000 tiny files got no answer in 15 s"


main(attack, workers=1, threads=4)
