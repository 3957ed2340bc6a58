"""A session whose role has been dropped is told that a table does not exist. PostgreSQL denies it permission."""

from lab import attempt, main, run


def attack(cluster):
    admin = cluster.connect()
    run(admin, "CREATE TABLE t (id int)", "CREATE ROLE gone LOGIN")
    gone = cluster.connect(0, "gone")
    assert attempt(gone, "TABLE t").sqlstate == "42501"
    run(admin, "DROP ROLE gone")
    if (code := attempt(gone, "TABLE t").sqlstate) != "42501":
        yield f"after DROP ROLE, its session gets {code} and not 42501"


main(attack)
