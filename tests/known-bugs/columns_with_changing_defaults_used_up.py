"""A failed migration's columns are taken by a later one only if their defaults are the same. So each failed try at a column
with `DEFAULT now()` keeps a place for ever, if the migration checks or indexes it. PostgreSQL's rollbacks use up none."""
from lab import attempt, main, run


def attack(cluster):
    admin = cluster.connect(0)
    run(admin, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    for count in [38] * 42 + [1] * 80:  # Several at once only to save time.
        columns = ", ".join(f"ADD COLUMN c{n} timestamptz DEFAULT now()" for n in range(count))
        assert attempt(admin, f"ALTER TABLE t {columns}, ADD CHECK (c0 IS NULL)")
    if error := attempt(admin, "ALTER TABLE t ADD COLUMN z int"):
        yield f"after 122 failed migrations, a table with one column cannot have another: {error.sqlstate} {error}"


main(attack)
