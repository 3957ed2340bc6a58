"""The last step of a restore is held to the `weir.max_backfill_rate` of the cluster that was backed up."""
import subprocess

from lab import Cluster, main, run


def attack(cluster):
    def command(verb, worker):
        return [worker.command[0], verb, "--url", f"postgresql://weir@{worker.sql}/weir", f"{cluster.dir}/backup"]

    run(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY, k int)", "INSERT INTO t SELECT n, n FROM generate_series(1, 20000) n",
        "CREATE MATERIALIZED VIEW v WITH (key = 'k') AS SELECT k, count(*) FROM t GROUP BY k", "ALTER SYSTEM SET weir.max_backfill_rate = 10")
    subprocess.run(command("backup", cluster.workers[0]), check=True, capture_output=True)
    with Cluster(cluster.binary, port_offset=20, workers=1) as target:
        try:
            subprocess.run(command("restore", target.workers[0]), check=True, capture_output=True, timeout=30)
        except subprocess.TimeoutExpired:
            yield "the restore of 20,000 rows has not ended after 30 s"


main(attack, workers=1)
