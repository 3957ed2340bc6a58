"""A row is never split, so a worker that is too small for the rows which were there before it passes its memory to copy them."""
from lab import main, run


def attack(cluster):
    db, worker = cluster.connect(), cluster.workers[1]
    run(db, "CREATE TABLE t (id int PRIMARY KEY, body text)")
    run(db, *(f"INSERT INTO t VALUES ({number}, repeat('x', 60000000))" for number in range(3)))
    worker.wipe()
    worker.command[worker.command.index("--memory") + 1] = "128MiB"
    worker.start()
    assert cluster.becomes_healthy(120)
    if (peak_mib := worker.peak_mib()) > 128:
        yield f"a worker of 128 MiB took {peak_mib} MiB to copy rows of 60 MB"


main(attack, "2GiB", workers=2)
