"""A running migration has read a table, replaces a view, and will drop an index of that table. A block reads the view, and stages a
COPY into the table. The load queues behind the migration, which can therefore not wait for it. The block's COMMIT gets 40001."""
import time

from lab import attempt, main, meanwhile, run


def attack(cluster):
    admin, writer, other = (cluster.connect(place) for place in range(3))
    run(admin, "CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE INDEX old ON t (n)", "CREATE TABLE u (id int PRIMARY KEY, n int)",
        "INSERT INTO u SELECT g, g FROM generate_series(1, 500) g", "CREATE VIEW v AS SELECT n FROM u",
        "ALTER SYSTEM SET weir.max_backfill_rate = 1")
    migrated = meanwhile(lambda: attempt(
        admin, "SELECT count(*) FROM t; CREATE OR REPLACE VIEW v AS SELECT n + 1 AS n FROM u; DROP INDEX old; CREATE INDEX ON u (n)"))
    time.sleep(2)
    run(writer, "SET weir.copy = 'staged'", "BEGIN", "TABLE v")

    def load():
        with writer.cursor().copy("COPY t FROM STDIN") as rows:
            rows.write("0\t0\n")
        return attempt(writer, "COMMIT")

    loaded = meanwhile(load)
    time.sleep(2)
    run(other, "ALTER SYSTEM SET weir.max_backfill_rate = 0")
    assert migrated() is None
    if error := loaded():
        yield f"the loading block got {error.sqlstate}"


main(attack)
