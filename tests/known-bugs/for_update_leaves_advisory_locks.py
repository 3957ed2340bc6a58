"""FOR UPDATE takes advisory locks for rows that are never read. PostgreSQL holds one. CONTROL=1 has no FOR UPDATE."""
import os

from lab import main, run

CONTROL = bool(os.environ.get("CONTROL"))


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE SEQUENCE s", "CREATE TABLE j (id int PRIMARY KEY, v bigint)", "INSERT INTO j SELECT g, g FROM generate_series(1, 8) g")
    rows = "SELECT id, pg_try_advisory_lock(id) l FROM j ORDER BY id"
    lock, skip = ("", "") if CONTROL else ("FOR UPDATE", "FOR UPDATE SKIP LOCKED")
    for text in [f"SELECT * FROM ({rows} {lock}) x WHERE l LIMIT 1", f"DECLARE c CURSOR FOR {rows} {skip}; FETCH 1 FROM c"]:
        run(db, "SELECT pg_advisory_unlock_all()", "BEGIN", text, "COMMIT")
        if (held := run(db, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")) != [(1,)]:
            yield f"{held} locks after {text}"


main(attack, workers=1)
