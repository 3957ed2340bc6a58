"""On nodes of 256 MiB, the largest row that INSERT accepts cannot be restored into nodes of the same size."""
from lab import *


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE TABLE t (id int PRIMARY KEY, a text, b text)")
    insert = "INSERT INTO t VALUES (1, repeat('x', {0} << 19), repeat('y', {0} << 19))"
    mib = next(mib for mib in range(41, 0, -3) if not attempt(db, insert.format(mib)))

    def tool(name, of):
        words = [name, "--url", f"postgresql://weir@{of.workers[0].sql}/weir", f"{cluster.dir}/backup"]
        return subprocess.run([cluster.binary, *words], capture_output=True, text=True)

    assert tool("backup", cluster).returncode == 0
    with Cluster(cluster.binary, "256MiB", port_offset=20) as fresh:
        if (restore := tool("restore", fresh)).returncode:
            yield f"a row of {mib} MiB was accepted and backed up, but not restored: {restore.stderr}"


main(attack, "256MiB")
