"""The upstream goes down while a followed table waits to be copied. `weir backup --allow-partial` then backs up nothing."""
import subprocess

from lab import Postgres, eventually, main, run


def attack(cluster):
    with Postgres() as postgres:
        upstream, holder, weir, worker = postgres.connect(), postgres.connect(), cluster.connect(), cluster.workers[0]
        run(upstream, "CREATE TABLE t (id int PRIMARY KEY)")
        run(weir, f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url}' PUBLICATION p WITH (manage_publication)")
        # A new slot waits for this transaction.
        run(holder, "BEGIN", "SELECT pg_current_xact_id()")
        run(upstream, "VACUUM FULL t")
        assert eventually(lambda: run(weir, "SELECT state FROM weir_subscription_tables") == [("copying",)], 30)
        postgres.crash()
        command = [worker.command[0], "backup", "--allow-partial", "--url", f"postgresql://weir@{worker.sql}/weir", f"{cluster.dir}/backup"]
        try:
            subprocess.run(command, check=True, capture_output=True, timeout=45)
        except subprocess.TimeoutExpired:
            yield "the backup is still waiting for the table"


main(attack, workers=1)
