"""CREATE INDEX on an expression waits for a transaction that has only read the table."""
from lab import attempt, main, run


def attack(cluster):
    reader, migrator = cluster.connect(), cluster.connect()
    run(reader, "CREATE TABLE users (id int PRIMARY KEY, name text)", "BEGIN", "SELECT * FROM users")
    run(migrator, "SET lock_timeout = '5s'", "CREATE INDEX ON users (name)")
    if error := attempt(migrator, "CREATE INDEX ON users (lower(name))"):
        assert error.sqlstate == "55P03", error
        yield "the index on an expression waited for the reader"


main(attack, workers=1)
