"""A batch that asked for no reply before its Sync, and cannot be run again after a conflict, gets 57P03 in a healthy cluster.
The contract keeps that for faults and overload, and 40001 for transactions that their clients keep open."""
from lab import Wire, main, run


def attack(cluster):
    db, wire = cluster.connect(), Wire(cluster.address())
    run(db, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0), (2, 0)")
    wire.ask(wire.query("SET weir.consistency = 'strict'"))
    # The reply is too long to be held back.
    wire.ask(wire.execute("SELECT n, repeat('x', 100000) FROM t WHERE id = 1"), until=b"DE")
    run(db, "UPDATE t SET n = 1 WHERE id = 1")
    replies = wire.ask(wire.execute("UPDATE t SET n = 1 WHERE id = 2"), wire.SYNC)
    if any(tag == b"E" and b"C57P03" in body for tag, body in replies):
        yield "a batch that lost a conflict got 57P03"


main(attack)
