"""A subquery that no row reaches takes the locks of a WITH query that it names twice. PostgreSQL takes none."""
import lab

QUERY = """SELECT (SELECT count(*) FROM (WITH mine AS (SELECT n FROM generate_series(1, 3) n WHERE pg_try_advisory_lock(n))
           TABLE mine UNION ALL TABLE mine) twice) FROM empty"""


def attack(cluster):
    db = cluster.connect()
    error = lab.attempt(db, "CREATE TABLE empty (id int PRIMARY KEY)", QUERY)
    assert not error or error.sqlstate == "0A000", error
    [(held,)] = lab.run(db, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")
    if held:
        yield f"{held} locks for no row"


lab.main(attack, workers=1)
