"""One FETCH from a cursor FOR UPDATE locks every row of its query, unless that says SKIP LOCKED."""
from lab import main, run


def attack(cluster):
    first, second = cluster.connect(), cluster.connect()
    jobs = "SELECT id FROM jobs ORDER BY id FOR UPDATE"
    run(first, "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs VALUES (1), (2), (3)")
    run(first, "BEGIN", f"DECLARE next_job CURSOR FOR {jobs}", "FETCH 1 FROM next_job")
    if (free := run(second, f"{jobs} SKIP LOCKED")) != [(2,), (3,)]:
        yield f"after one FETCH, the free jobs are {free}"


main(attack, workers=1)
