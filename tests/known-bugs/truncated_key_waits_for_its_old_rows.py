"""After `TRUNCATE`, a read of a key with one tiny row waits for a computation of the rows that are gone."""
from lab import attempt, main, run

RACE = "The first read must find the key heavy before it gives up."
READ = "SELECT * FROM digests WHERE folder = 1"


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE TABLE files (id serial PRIMARY KEY, folder int NOT NULL, size int NOT NULL)",
        """CREATE MATERIALIZED VIEW digests WITH (key = 'folder') AS
           SELECT folder, count(*), sum(ascii(md5(repeat('x', size)))) FROM files GROUP BY folder""",
        # The first rows are cheap, so that the key is soon found to be heavy.
        "INSERT INTO files (folder, size) SELECT 1, CASE WHEN n > 20000 THEN 2000000 + n ELSE 1 END FROM generate_series(1, 80000) n")
    attempt(db, "SET statement_timeout = '3s'", READ)
    run(db, "RESET statement_timeout", "TRUNCATE files", "INSERT INTO files (folder, size) VALUES (1, 1)")
    error = attempt(db, "SET statement_timeout = '10s'", READ)
    if error and error.sqlstate == "57014":
        yield "a view of a table with one row gave no answer in 10 s"


main(attack, workers=1, threads=2)
