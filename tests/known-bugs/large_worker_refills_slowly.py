"""A worker with 1.2 GB of rows and indexes comes back with an empty disk. Beside clients a copy gets at most 32 MB/s,
so it cannot be healthy in 30 s, however fast the machine is. The rows compress, and take little of the disk."""
import time, urllib.request

from lab import attempt, eventually, main, meanwhile, run

ROWS, ROW_BYTES, INDEXES = 2400, 50_000, 9


def metric(node, name):
    lines = urllib.request.urlopen(f"http://{node.http}/metrics").read().decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"weir_{name} "))


def attack(cluster):
    db, columns = cluster.connect(), [f"c{number}" for number in range(INDEXES)]
    run(db, f"CREATE TABLE t (id int PRIMARY KEY, padding text, {', '.join(f'{it} int' for it in columns)})",
        *(f"CREATE INDEX ON t ({it})" for it in columns), "CREATE TABLE busy (n serial PRIMARY KEY)")
    for first in range(0, ROWS, 20):
        insert = (f"INSERT INTO t SELECT n, repeat('x', {ROW_BYTES}){', n' * INDEXES} "
                  f"FROM generate_series({first}, {first + 19}) n ON CONFLICT DO NOTHING")
        assert eventually(lambda: not attempt(db, insert), 30)
    # Or else the worker could replay the log instead.
    assert eventually(lambda: metric(cluster.voters[0], "log_truncated_position") > 0, 90)
    assert cluster.becomes_healthy()

    def write():
        while time.monotonic() < end:
            attempt(db, "INSERT INTO busy DEFAULT VALUES")
            time.sleep(0.05)

    end, wiped = time.monotonic() + 33, cluster.workers[2]
    writer = meanwhile(write)
    wiped.wipe()
    wiped.start()
    time.sleep(30)
    is_healthy, copied = cluster.status()["healthy"], metric(wiped, "store_rows_copied_total")
    writer()
    if not is_healthy:
        yield f"after 30 s the worker had copied {copied:.0f} of {ROWS * (INDEXES + 1)} rows"


main(attack)
