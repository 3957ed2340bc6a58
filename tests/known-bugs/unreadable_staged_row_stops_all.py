"""The only worker crashes before it has saved an acknowledged load, and one bit of the staged rows flips. No other table is served either."""
import glob
import os

from lab import attempt, eventually, main, run


def staged(folder):
    return [file for file in glob.glob(f"{folder}/store/*/*.sst") if os.path.getsize(file) > 1 << 20]


def attack(cluster):
    worker, db = cluster.workers[0], cluster.connect()
    run(db, "CREATE TABLE kept (id int PRIMARY KEY)", "CREATE TABLE loaded (id int PRIMARY KEY, body text)", "SET weir.copy = 'staged'", "BEGIN")
    with db.cursor().copy("COPY loaded FROM STDIN") as copy:
        for key in range(5000):
            copy.write_row((key, os.urandom(400).hex()))
    assert eventually(lambda: staged(worker.dir), 60)
    disk = worker.copy_disk()
    run(db, "COMMIT")
    worker.restore_disk(disk)
    with open(staged(worker.dir)[0], "r+b") as file:
        byte = os.pread(file.fileno(), 1, 500_000)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 4]), 500_000)
    worker.start()
    assert eventually(lambda: "the staged rows of a load are damaged" in worker.logged(), 60)

    def is_served():
        session = cluster.connect(options="-c statement_timeout=5s")
        return not attempt(session, "DROP TABLE IF EXISTS loaded", "TABLE kept")

    if not eventually(is_served, 30):
        yield "the other table is not served, and the loaded one cannot be dropped"


main(attack, workers=1)
