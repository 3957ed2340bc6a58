"""In a pipeline with no BEGIN, a read of a materialized view keeps other tied rows than a subquery that follows it."""
from lab import Wire, main, run


def attack(cluster):
    run(cluster.connect(), "CREATE TABLE jobs (id int PRIMARY KEY, day int, payload text)",
        "INSERT INTO jobs SELECT g, g % 2, md5(g::text) FROM generate_series(1, 400) g",
        "CREATE MATERIALIZED VIEW v AS SELECT payload, day, id FROM jobs")
    wire, batch = Wire(cluster.address()), "SELECT id FROM v LIMIT 20"
    rows = lambda replies: {body for tag, body in replies if tag == b"D"}
    read = rows(wire.ask(wire.execute(batch), wire.FLUSH, until=b"CE"))
    gone = rows(wire.ask(wire.execute(f"DELETE FROM jobs WHERE id IN ({batch}) RETURNING id"), wire.SYNC))
    assert len(read) == len(gone) == 20
    if read != gone:
        yield f"{len(gone - read)} of 20 rows were deleted unread"


main(attack)
