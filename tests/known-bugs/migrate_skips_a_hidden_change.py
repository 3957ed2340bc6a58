"""`weir migrate` skips a query that draws from a sequence, if it comes before one that a file of that name has had.

CONTROL=1 gives the second file another name.
"""
import os
import subprocess
from pathlib import Path

from lab import main, run

SECOND = "002/other.sql" if os.environ.get("CONTROL") else "002/up.sql"


def attack(cluster):
    weir, worker = cluster.connect(), cluster.workers[0]
    for name in "ab":
        run(weir, f"CREATE SEQUENCE {name}", f"CREATE FUNCTION draw_{name}() RETURNS int8 LANGUAGE sql AS $$ SELECT nextval('{name}') $$")
    for path, text in [("001/up.sql", "SELECT draw_a();"), (SECOND, "SELECT draw_b(); SELECT draw_a();")]:
        file = Path(cluster.dir, path)
        file.parent.mkdir()
        file.write_text(text)
        ran = subprocess.run([worker.command[0], "migrate", "--url", f"postgresql://weir@{worker.sql}/weir", file], check=False, capture_output=True)
    if ran.returncode == 0 and run(weir, "SELECT nextval('b')") == [(1,)]:
        yield "the second file succeeded, but its first query was not run"


main(attack, workers=1)
