"""The limit on long numbers in keys does not bind the build of an index, so a row can become impossible to delete."""
from lab import attempt, main, run


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE TABLE w (id int PRIMARY KEY, amounts numeric[])",
        "INSERT INTO w SELECT 0, array_agg(1e9999 + n) FROM generate_series(1, 600) n")
    if not attempt(db, "CREATE INDEX ON w (amounts)") and (error := attempt(db, "DELETE FROM w WHERE id = 0")):
        yield f"a row was indexed, and its delete then got {error.sqlstate}"


main(attack)
