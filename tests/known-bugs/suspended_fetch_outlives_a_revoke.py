"""A FETCH takes all its rows from the cursor at once. If the client asks the portal of that FETCH for a few at a time,
the rest still come after a REVOKE. The portal of a SELECT gets 42501, as docs/security.md promises of all."""
import struct

from lab import Wire, main, run


def attack(cluster):
    admin = cluster.connect()
    run(admin, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2), (3)", "CREATE ROLE r LOGIN", "GRANT SELECT ON t TO r")
    client = Wire(cluster.address(), "r")
    one_row = client.message(b"E", b"p\0" + struct.pack("!i", 1))
    client.ask(client.query("BEGIN; DECLARE c CURSOR FOR SELECT * FROM t"))
    first = client.ask(client.parse("FETCH ALL c"), client.message(b"B", b"p" + bytes(8)), one_row, client.SYNC)
    assert b"s" in dict(first), first
    run(admin, "REVOKE SELECT ON t FROM r")
    if b"D" in dict(client.ask(one_row, client.SYNC)):
        yield "the portal gave another row after the REVOKE had returned"


main(attack, workers=1)
