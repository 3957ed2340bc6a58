"""If the upstream restarts while Weir is stopped, the replication slot keeps all of its log, unless max_slot_wal_keep_size bounds that.

The upstream's disk can fill. See journal/bugs/K31-following-can-harm-the-upstream.md.
"""
from lab import main, run
from postgres import Postgres


def attack(cluster):
    with Postgres(cluster.port + 39) as postgres:
        upstream = postgres.connect()
        run(upstream, "ALTER SYSTEM SET max_wal_size = 32", "ALTER SYSTEM SET min_wal_size = 32", "SELECT pg_reload_conf()")
        run(upstream, "CREATE TABLE t (id serial PRIMARY KEY)")
        run(cluster.connect(), f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url}' PUBLICATION p WITH (manage_publication)")
        cluster.workers[0].kill()
        postgres.crash()
        postgres.start()
        upstream = postgres.connect()
        for _ in range(8):
            run(upstream, "INSERT INTO t DEFAULT VALUES", "SELECT pg_switch_wal()", "CHECKPOINT")
        [(kept_mib,)] = run(upstream, "SELECT sum(size)::int8 >> 20 FROM pg_ls_waldir()")
        if kept_mib > 96:
            yield f"the upstream keeps {kept_mib} MiB of its log, with max_wal_size = 32MB"


main(attack, workers=1)
