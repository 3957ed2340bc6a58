"""A batch with no BEGIN that cannot be run again after a conflict gets 57P03 in a healthy cluster.
The contract keeps that for faults and overload, and 40001 for blocks. PostgreSQL commits it."""
from lab import Wire, main, run


def attack(cluster):
    db, wire = cluster.connect(), Wire(cluster.address())
    run(db, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0), (2, 0)", "CREATE SEQUENCE s")
    wire.ask(wire.query("SET weir.consistency = 'strict'"))
    for kind, first in [("that had fetched a row before its first write", "SELECT n FROM t WHERE id = 1"),
                        ("with setval", "SELECT setval('s', (SELECT n FROM t WHERE id = 1))")]:
        wire.ask(wire.execute(first), wire.FLUSH, until=b"CE")
        run(db, "UPDATE t SET n = n + 1 WHERE id = 1")
        replies = wire.ask(wire.execute("UPDATE t SET n = n + 1 WHERE id = 2"), wire.SYNC)
        for code in [b"57P03", b"40001"]:
            if any(tag == b"E" and b"C" + code in body for tag, body in replies):
                yield f"a batch {kind} lost a conflict, and got {code.decode()}"


main(attack)
