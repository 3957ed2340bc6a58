"""A staged COPY fails an open transaction that has made a view of its table."""
from lab import *


def attack(cluster):
    admin, loader = cluster.connect(0), cluster.connect(1)
    run(loader, "CREATE TABLE t (id int PRIMARY KEY)", "SET weir.copy = 'staged'")
    run(admin, "BEGIN ISOLATION LEVEL READ COMMITTED", "CREATE VIEW v AS TABLE t")
    with loader.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("1\n")
    if error := attempt(admin, "COMMIT"):
        yield f"the commit got {error.sqlstate}"


main(attack)
