"""A serializable migration loses its table's lock as soon as its worker is marked down, and a writer then fails it."""
from lab import attempt, main, run


def attack(cluster):
    admin, writer = cluster.connect(2), cluster.connect(0)
    run(admin, "CREATE TABLE t (id int PRIMARY KEY, n int)", "BEGIN", "ALTER TABLE t ADD m int", "UPDATE t SET m = n")
    cluster.workers[2].pause()
    attempt(writer, "SET lock_timeout = '6s'", "INSERT INTO t VALUES (1, 1)")
    cluster.workers[2].resume()
    if error := attempt(admin, "COMMIT"):
        assert error.sqlstate == "40001", error
        yield "the migration got 40001 after a pause of less than a lease"


main(attack)
