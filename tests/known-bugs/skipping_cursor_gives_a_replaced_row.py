"""A `SKIP LOCKED` cursor gives a row that was inserted after its `DECLARE`, if that transaction deleted one with the same key."""
from lab import main, run


def attack(cluster):
    reader, rival = cluster.connect(), cluster.connect()
    run(rival, "CREATE TABLE jobs (id int PRIMARY KEY, task text)", "INSERT INTO jobs SELECT n, 'early' FROM generate_series(1, 5) n")
    run(reader, "BEGIN ISOLATION LEVEL READ COMMITTED", "DECLARE c CURSOR FOR SELECT task FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED", "FETCH 1 FROM c")
    run(rival, "BEGIN", "DELETE FROM jobs WHERE id = 4", "INSERT INTO jobs VALUES (4, 'later')", "COMMIT")
    if ("later",) in run(reader, "FETCH ALL FROM c"):
        yield "the cursor gave a job that did not exist when it was declared"


main(attack, workers=1)
