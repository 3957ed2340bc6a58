"""`weir migrate` takes a SELECT of a function that changes a sequence for a read, and runs it again when it resumes.

CONTROL=1 calls nextval itself.
"""
import os
import subprocess
from pathlib import Path

from lab import main, run

CONTROL = bool(os.environ.get("CONTROL"))


def attack(cluster):
    weir, file = cluster.connect(), Path(cluster.dir, "up.sql")
    run(weir, "CREATE SEQUENCE s", "CREATE FUNCTION skip() RETURNS int8 LANGUAGE sql AS $$ SELECT nextval('s') $$")
    file.write_text("CREATE TABLE t (id int); " + ("SELECT nextval('s');" if CONTROL else "SELECT skip();"))
    values, worker = [], cluster.workers[0]
    for _ in range(2):
        subprocess.run([worker.command[0], "migrate", "--url", f"postgresql://weir@{worker.sql}/weir", file], check=True, capture_output=True)
        values += run(weir, "SELECT last_value FROM s")
    if values[0] != values[1]:
        yield f"the second run moved the sequence: {values}"


main(attack, workers=1)
