"""Writes of 30 MB, within the limit that nodes of 256 MiB set, take voters past their --memory, with no fault."""
from lab import *


def peak_mib(node):
    with open(f"/proc/{node.pid}/status") as status:
        return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE TABLE t (id int PRIMARY KEY, body text)")
    for first in range(0, 6000, 1000):
        error = attempt(db, f"INSERT INTO t SELECT i, repeat('x', 100000) || i FROM generate_series({first}, {first + 299}) i")
        assert error is None or error.sqlstate in ("53200", "54000"), error
        time.sleep(1)
    for node in cluster.nodes:
        if (peak := peak_mib(node)) > 256:
            yield f"{node.name} took {peak} MiB of 256"


main(attack, memory="256MiB", voters=3, workers=5, threads=2)
