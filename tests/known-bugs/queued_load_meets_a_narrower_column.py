"""A staged COPY queues behind a migration that drops one of its columns and adds it again with a narrower type. Its rows fit
that type, and PostgreSQL would take them. But they have been read by the old one, and the COPY gets 42703 or 22P04."""
import time

import psycopg
from lab import attempt, main, meanwhile, run


def attack(cluster):
    admin, writer, other = (cluster.connect(place) for place in range(3))
    run(admin, "CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE u (id int PRIMARY KEY, n int)",
        "INSERT INTO u SELECT g, g FROM generate_series(1, 500) g", "ALTER SYSTEM SET weir.max_backfill_rate = 1")
    migrated = meanwhile(lambda: attempt(admin, "ALTER TABLE t DROP n; ALTER TABLE t ADD n smallint; CREATE INDEX ON u (n)"))
    time.sleep(2)
    run(writer, "SET weir.copy = 'staged'")

    def load():
        try:
            with writer.cursor().copy("COPY t (id, n) FROM STDIN") as rows:
                rows.write("1\t1\n")
        except psycopg.Error as error:
            return error

    loaded = meanwhile(load)
    time.sleep(2)
    run(other, "ALTER SYSTEM SET weir.max_backfill_rate = 0")
    assert migrated() is None
    if error := loaded():
        yield f"the COPY got {error.sqlstate}"


main(attack)
