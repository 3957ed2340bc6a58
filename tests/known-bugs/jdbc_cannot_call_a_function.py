"""JDBC's {? = call f(?)} sends a parameter of type void for the result. PostgreSQL leaves that out of the call."""
from lab import main, run

VOID, INTEGER = 2278, 23


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE FUNCTION f(n int) RETURNS int LANGUAGE sql AS 'SELECT n + 1'")
    result = db.pgconn.exec_params(b"SELECT * FROM f($1, $2) AS result", [None, b"1"], [VOID, INTEGER])
    if result.error_message:
        yield result.error_message.decode().splitlines()[0]


main(attack, workers=1)
