"""BEGIN; DELETE that cascades; COMMIT gets 40001 beside a rename of the child, since a gate does not stop it."""
from lab import attempt, main, meanwhile, run
import collections, time


def attack(cluster):
    admin = cluster.connect(0)
    for renames in [["k RENAME TO k2", "k2 RENAME TO k"], ["k RENAME n TO m", "k RENAME m TO n"]]:
        run(admin, "DROP TABLE IF EXISTS k, p", "CREATE TABLE p (n int PRIMARY KEY)",
            "CREATE TABLE k (id int PRIMARY KEY, n int REFERENCES p ON DELETE CASCADE)",
            "INSERT INTO p SELECT generate_series(1, 5000)", "INSERT INTO k SELECT n, n FROM p")
        end, done = time.monotonic() + 8, 0

        def delete():
            writer, outcomes = cluster.connect(1), collections.Counter()
            while time.monotonic() < end:
                run(writer, "BEGIN", f"DELETE FROM p WHERE n = {outcomes.total() + 1}")
                time.sleep(0.02)
                error = attempt(writer, "COMMIT")
                outcomes[error.sqlstate if error else "ok"] += 1
            return outcomes

        deleted = meanwhile(delete)
        while time.monotonic() < end:
            for rename in renames:
                run(admin, f"ALTER TABLE {rename}")
                done += 1
                time.sleep(0.2)
        if set(outcomes := deleted()) != {"ok"}:
            yield f"beside {done} of {renames[0]} and back: {dict(outcomes)}"


if __name__ == "__main__":
    main(attack, "512MiB")
