"""A default that was taken under a name from before a rename commits after the column has been copied to one that was there already."""
from lab import attempt, main, run


def attack(cluster):
    writer, admin = cluster.connect(0), cluster.connect(1)
    run(admin, "CREATE TABLE other (id int PRIMARY KEY)", "CREATE TABLE t (id int PRIMARY KEY, c int DEFAULT 20, successor int)")
    run(writer, "BEGIN", "SAVEPOINT s", "TABLE other")
    run(admin, "ALTER TABLE t RENAME c TO old", "ALTER TABLE t ALTER old DROP DEFAULT", "UPDATE t SET successor = old")
    attempt(writer, "INSERT INTO t (id) VALUES (1)", "COMMIT")
    if rows := run(admin, "SELECT old, successor FROM t WHERE old IS DISTINCT FROM successor"):
        yield f"committed, and the column and its copy are {rows[0]}"


if __name__ == "__main__":
    main(attack, "512MiB")
