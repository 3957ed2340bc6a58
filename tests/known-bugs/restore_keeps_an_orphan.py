"""An orphan that was written under `DISABLE TRIGGER ALL` is restored under a valid foreign key, with no warning."""
import subprocess

from lab import Cluster, main, run


def attack(cluster):
    def command(verb, worker):
        words = [cluster.binary, verb, "--url", f"postgresql://weir@{worker.sql}/weir", f"{cluster.dir}/backup"]
        return subprocess.run(words, check=True, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout

    run(cluster.connect(), "CREATE TABLE parent (id int PRIMARY KEY)", "CREATE TABLE child (parent int REFERENCES parent)",
        "ALTER TABLE child DISABLE TRIGGER ALL", "INSERT INTO child VALUES (7)", "ALTER TABLE child ENABLE TRIGGER ALL")
    command("backup", cluster.workers[0])
    with Cluster(cluster.binary, port_offset=20, workers=1) as target:
        said = command("restore", target.workers[0])
        key = run(target.connect(), "SELECT convalidated, (SELECT count(*) FROM child) FROM pg_constraint WHERE contype = 'f'")
    if key == [(True, 1)] and "child_parent_fkey" not in said:
        yield "the restore gave no warning, and has an orphan under a valid foreign key"


main(attack, workers=1)
