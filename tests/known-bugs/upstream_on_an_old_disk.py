"""The upstream comes back on an old disk, and writes past Weir's position before Weir reconnects. Weir does not notice."""

import os
import shutil
import subprocess
import sys

from lab import attempt, eventually, main, run

sys.path.append(f"{os.path.dirname(os.path.abspath(__file__))}/../../tools/audit")
from postgres import Postgres

ROWS = "SELECT id FROM t ORDER BY id"


def attack(cluster):
    with Postgres(cluster.port + 39) as upstream:
        data, old = f"{upstream.dir}/data", f"{upstream.dir}/old"
        run(upstream.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t")
        run(cluster.connect(), f"CREATE SUBSCRIPTION s CONNECTION '{upstream.url}' PUBLICATION p")
        upstream.crash()
        subprocess.run(["cp", "-a", data, old], check=True)
        upstream.start()
        run(upstream.connect(), "INSERT INTO t VALUES (1)", "SELECT pg_switch_wal()", "INSERT INTO t VALUES (2)")
        weir = cluster.connect()
        assert eventually(lambda: not attempt(weir, ROWS), 60)

        cluster.workers[0].pause()
        upstream.crash()
        shutil.rmtree(data)
        os.rename(old, data)
        upstream.start()
        for row in (3, 4, 5):
            run(upstream.connect(), f"INSERT INTO t VALUES ({row})", "SELECT pg_switch_wal()")
        cluster.workers[0].resume()

        assert eventually(lambda: not attempt(weir, ROWS), 60)
        if (ours := run(weir, ROWS)) != (theirs := run(upstream.connect(), ROWS)):
            yield f"Weir has {ours}, and the upstream {theirs}"


main(attack, workers=1)
