"""Two sessions read a table in overlapping transactions of ten seconds. With no superuser, Weir never follows that table,
although it has a primary key. CONTROL=1 has them read another relation.
"""
import os
import threading
import time

from lab import Postgres, attempt, eventually, main, meanwhile, run


def attack(cluster):
    with Postgres() as postgres:
        run(postgres.connect(), "CREATE ROLE app LOGIN REPLICATION", "ALTER DATABASE postgres OWNER TO app")
        upstream, weir, stop = postgres.connect("app"), cluster.connect(), threading.Event()
        run(upstream, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", "CREATE TABLE quiet (id int PRIMARY KEY)")

        def report():
            own = postgres.connect("app")
            while not stop.is_set():
                run(own, "BEGIN", f"SELECT count(*) FROM {'pg_am' if os.environ.get('CONTROL') else 't'}", "SELECT pg_sleep(10)", "COMMIT")

        readers = [meanwhile(report), time.sleep(5) or meanwhile(report)]
        url = postgres.url.replace("weir@", "app@")
        run(weir, "SET statement_timeout = '40s'")
        if error := attempt(weir, f"CREATE SUBSCRIPTION s CONNECTION '{url}' PUBLICATION p WITH (manage_publication)"):
            yield f"CREATE SUBSCRIPTION gets {error.sqlstate} {error}"
        if not eventually(lambda: not attempt(weir, "SELECT * FROM t"), 30):
            yield f"t cannot be read: {run(weir, 'SELECT * FROM weir_subscription_tables')}"
        stop.set()
        for done in readers:
            done()


main(attack, workers=1)
