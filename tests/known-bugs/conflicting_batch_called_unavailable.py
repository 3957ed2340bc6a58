"""A batch that conflicts after its client has seen some rows gets 57P03 in a healthy cluster, which the contract keeps for faults and overload."""
from lab import Wire, main, run


def attack(cluster):
    db, wire = cluster.connect(), Wire(cluster.address())
    run(db, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0), (2, 0)")
    wire.ask(wire.query("SET weir.consistency = 'strict'"))
    wire.ask(wire.execute("SELECT n FROM t WHERE id = 1"), wire.FLUSH, until=b"CE")
    run(db, "UPDATE t SET n = 1 WHERE id = 1")
    replies = wire.ask(wire.execute("UPDATE t SET n = 1 WHERE id = 2"), wire.SYNC)
    if any(tag == b"E" and b"C57P03" in body for tag, body in replies):
        yield "a batch that lost a conflict got 57P03"


main(attack)
