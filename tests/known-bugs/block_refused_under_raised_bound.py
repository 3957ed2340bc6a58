"""With the voters down, a raised staleness bound serves a lone read, but not the same read in a block."""
import time

from lab import attempt, main, run


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)",
        "CREATE MATERIALIZED VIEW v WITH (key = 'id') AS SELECT * FROM t", "SET weir.max_staleness = '1h'")
    time.sleep(1)
    for voter in cluster.voters:
        voter.kill()
    time.sleep(2)
    run(db, "SELECT * FROM v WHERE id = 1")
    if error := attempt(db, "BEGIN READ ONLY", "SELECT * FROM v WHERE id = 1", "COMMIT"):
        yield f"the read in a block got {error}"


main(attack)
