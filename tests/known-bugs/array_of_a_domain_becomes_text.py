"""An array of a domain over citext is followed as plain text, so a lookup misses. An array also loses COLLATE "C".

CONTROL=1 leaves the domain and the collation out.
"""
import os

import lab

CONTROL = bool(os.environ.get("CONTROL"))


def attack(cluster):
    with lab.Postgres() as postgres:
        upstream, weir = postgres.connect(), cluster.connect()
        columns = "e citext[], c text[]" if CONTROL else 'e email[], c text[] COLLATE "C"'
        lab.run(upstream, "CREATE EXTENSION citext; CREATE DOMAIN email AS citext", f"CREATE TABLE t ({columns})",
                "INSERT INTO t VALUES ('{Al}', '{É}')")
        lab.run(weir, f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url}' PUBLICATION s WITH (manage_publication)")
        for query in ["SELECT count(*) FROM t WHERE e = '{al}'", "SELECT lower(c[1]) FROM t"]:
            ours, theirs = (lab.run(it, query) for it in (weir, upstream))
            if ours != theirs:
                yield f"{query} gives {ours}, and {theirs} at the upstream"


lab.main(attack, workers=1)
