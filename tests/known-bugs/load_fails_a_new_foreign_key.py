"""A staged COPY fails an open transaction that has given another table a foreign key to its table."""
from lab import attempt, main, run


def attack(cluster):
    admin, loader = cluster.connect(0), cluster.connect(1)
    run(loader, "CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE child (t int)", "SET weir.copy = 'staged'")
    run(admin, "BEGIN ISOLATION LEVEL READ COMMITTED", "ALTER TABLE child ADD FOREIGN KEY (t) REFERENCES t")
    with loader.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("1\n")
    if error := attempt(admin, "COMMIT"):
        assert error.sqlstate == "40001", error
        yield "the commit got 40001"


main(attack)
