"""Statements with no LIMIT or cursor, which PostgreSQL runs, get 0A000. CONTROL=1 has no nextval, and one setting."""
import os

from lab import attempt, main, run

CONTROL = bool(os.environ.get("CONTROL"))


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE SEQUENCE s", "CREATE TABLE j (id int PRIMARY KEY, v bigint)", "INSERT INTO j SELECT g, g FROM generate_series(1, 8) g")
    n, names = ("7", "") if CONTROL else ("nextval('s')", ", 'idle_in_transaction_session_timeout'")
    for text in [f"WITH m AS (SELECT id, {n} n FROM j) UPDATE j SET v = (SELECT n FROM m WHERE m.id = j.v)",
                 f"WITH m AS (SELECT id, {n} n FROM j) SELECT a.n, b.n FROM j LEFT JOIN m a ON a.id = j.id LEFT JOIN m b ON b.id = j.v",
                 f"SELECT (id, v) IN (SELECT id, v + 0 * {n} FROM j) FROM j",
                 f"SELECT set_config(name, '9000', true) FROM pg_settings WHERE name IN ('lock_timeout'{names})"]:
        if error := attempt(db, text):
            yield f"{error.sqlstate}: {text}"


main(attack, workers=1)
