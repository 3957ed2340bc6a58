"""A role that may write only a parent table deletes 2,000 of its rows in a slow statement, and loses once.
While it is run again, every writer of the child table waits, though none refers to those rows."""
import time
from lab import attempt, main, meanwhile, run


def attack(cluster):
    admin = cluster.connect(1)
    run(admin, "CREATE TABLE parent (id int PRIMARY KEY, n int)", "INSERT INTO parent SELECT i, 0 FROM generate_series(0, 2000) i",
        "CREATE TABLE child (id serial PRIMARY KEY, parent int REFERENCES parent)", "CREATE INDEX ON child (parent)",
        "CREATE ROLE purger LOGIN", "GRANT ALL ON parent TO purger")
    purger, slow = cluster.connect(0, "purger"), "md5(repeat(id::text, %d)) <> ''"
    began = time.monotonic()
    run(purger, f"SELECT count(*) FROM parent WHERE {slow % 20_000}")
    # A run is to take about 8 s.
    repeats = int(20_000 * 8 / (time.monotonic() - began))
    purge = meanwhile(lambda: attempt(purger, f"DELETE FROM parent WHERE id + 0 > 0 AND {slow % repeats}"))
    time.sleep(1)
    run(admin, "UPDATE parent SET n = 1 WHERE id = 0")
    longest = 0
    while longest < 3 and run(admin, "SELECT 1 FROM parent WHERE id = 1"):
        began = time.monotonic()
        run(admin, "INSERT INTO child (parent) VALUES (0)")
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.1)
    assert not purge()
    if longest >= 3:
        yield f"a write of the child table waited for {longest:.0f} s"


main(attack)
