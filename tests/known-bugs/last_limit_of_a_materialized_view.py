"""A read of a materialized view keeps other tied rows under its last limit than the same query does as a subquery."""
from lab import main, run


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE TABLE jobs (id int PRIMARY KEY, day int, payload text)",
        "INSERT INTO jobs SELECT g, g % 2, md5(g::text) FROM generate_series(1, 400) g",
        "CREATE MATERIALIZED VIEW v AS SELECT payload, day, id FROM jobs")
    for batch in ("v LIMIT 20", "v ORDER BY day LIMIT 20"):
        run(db, "BEGIN")
        read = run(db, f"SELECT id FROM {batch}")
        gone = run(db, f"DELETE FROM jobs WHERE id IN (SELECT id FROM {batch}) RETURNING id")
        run(db, "ROLLBACK")
        if set(read) != set(gone):
            yield f"{len(set(gone) - set(read))} of 20 rows were deleted unread from {batch}"


main(attack)
