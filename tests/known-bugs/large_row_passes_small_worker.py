"""Rows within the limit that a worker of 128 MiB sets take that worker past its --memory."""
from lab import *


def shrink(cluster):
    command = cluster.workers[2].command
    command[command.index("--memory") + 1] = "128MiB"


def attack(cluster):
    db, data = cluster.connect(), os.urandom(18 << 19).hex()
    run(db, "CREATE TABLE t (id int PRIMARY KEY, n int, a text)", "SET weir.copy = 'staged'")
    for id in range(8):
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write(f"{id}\t0\t{data}\n")
        attempt(db, "UPDATE t SET n = 1")
        run(db, "DELETE FROM t")
    with open(f"/proc/{cluster.workers[2].pid}/status") as status:
        peak = next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))
    if peak > 128:
        yield f"the worker of 128 MiB took {peak} MiB"


main(attack, prepare=shrink)
