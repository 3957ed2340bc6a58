"""A block has written, and has not read a view, so the view's replacement does not wait for it. Its row breaks a new deferred
key for now, so it cannot move on. It reads the view and mends the row, and its COMMIT gets 40001."""
from lab import attempt, main, run


def attack(cluster):
    writer, admin = cluster.connect(0), cluster.connect(1)
    run(admin, "CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE u (id int PRIMARY KEY)", "CREATE VIEW v AS SELECT 1 AS id")
    run(writer, "BEGIN", "INSERT INTO u VALUES (9)")
    run(admin, "ALTER TABLE u ADD FOREIGN KEY (id) REFERENCES t INITIALLY DEFERRED", "CREATE OR REPLACE VIEW v AS SELECT 2 AS id")
    if error := attempt(writer, "INSERT INTO t TABLE v", "INSERT INTO t VALUES (9)", "COMMIT"):
        yield f"a valid write got {error.sqlstate}"


main(attack)
