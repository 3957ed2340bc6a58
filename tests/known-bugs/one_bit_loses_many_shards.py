"""One flipped bit in each replica's staged chunks of a large `UPDATE` undoes it in many shards, if the column has an index."""
import os
import re
import shutil
import time
from pathlib import Path

from lab import eventually, main, run

RACE = "The bit must fall in a file of the index's chunks that spans other shards."
MARK = "YXWVUTS"


def attack(cluster):
    time.sleep(6)
    db = cluster.connect(0)
    run(db, "CREATE TABLE items (id int PRIMARY KEY, tag text, body text)", "CREATE INDEX ON items (tag)", "SET weir.copy = 'staged'")
    with db.cursor().copy("COPY items FROM STDIN") as copy:
        for n in range(15000):
            copy.write(f"{n}\t\\N\t{os.urandom(400).hex()}\n")
    run(db, "BEGIN", f"UPDATE items SET tag = CASE id WHEN 7500 THEN '{MARK}' ELSE 'new' END")
    time.sleep(1)
    staged = [worker.copy_disk() for worker in cluster.workers]
    run(db, "COMMIT")
    for worker in cluster.workers:
        worker.kill()
    for worker, disk in zip(cluster.workers, staged):
        worker.restore_disk(disk)
        shutil.rmtree(disk)
        for file in Path(worker.dir, "store/1").iterdir():
            if file.is_file() and MARK.encode() in (content := file.read_bytes()):
                file.write_bytes(content.replace(MARK.encode(), b"]" + MARK[1:].encode(), 1))
        worker.start()

    def lacking():
        logs = "".join(Path(worker.log).read_text() for worker in cluster.workers)
        return set(re.findall(r"missed some of a load.*=(\d+)", logs))
    if eventually(lambda: len(lacking()) > 2, 35):
        yield f"a damaged block of about 80 rows cost {len(lacking())} shards their chunks"


main(attack, "128MiB")
