"""`weir migrate` sends a COPY that is too large for memory twice, so a new table's rows are numbered from N + 1.

Right: it "runs a file as psql does" (docs/migrations.md), which numbers them from 1.
Cause: crates/weir/src/migrate/transaction.rs, `commit`. The try that shares a transaction with the history's row draws from
the sequence before it fails, and the COPY is then sent alone.

CONTROL=1 says `--no-history`.
"""

import os
import subprocess

import lab

ROWS = 300_000


def attack(cluster):
    path, url = f"{cluster.dir}/seed.sql", f"postgresql://weir@{cluster.workers[0].sql}/weir"
    with open(path, "w") as file:
        file.write("CREATE TABLE t (id serial PRIMARY KEY, name text);\nCOPY t (name) FROM stdin;\n")
        file.write(("x" * 107 + "\n") * ROWS + "\\.\n")
    more = ["--no-history"] if os.environ.get("CONTROL") else []
    subprocess.run([cluster.binary, "migrate", path, "--url", url, *more], check=True, capture_output=True, timeout=90)
    if (rows := lab.run(cluster.connect(), "SELECT min(id), max(id) FROM t")) != [(1, ROWS)]:
        yield f"the first and last ids are {rows}"


lab.main(attack, "256MiB", workers=1)
