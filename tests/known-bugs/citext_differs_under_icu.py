"""ICU lowers a dotted capital I and a final sigma otherwise than Weir, so a follower finds other values of citext equal.

See journal/bugs/new-citext-goes-by-other-cases.md.
"""
from collections.abc import Iterator

import psycopg
from lab import Cluster, main, run
from postgres import Postgres


def attack(cluster: Cluster) -> Iterator[str]:
    with Postgres(cluster.port + 39) as postgres:
        run(postgres.connect(), "CREATE DATABASE site TEMPLATE template0 ENCODING 'UTF8' LOCALE_PROVIDER icu ICU_LOCALE 'en-US'")
        url = postgres.url.rsplit("/", 1)[0] + "/site"
        upstream, weir = psycopg.connect(url, autocommit=True), cluster.connect()
        run(upstream, "CREATE EXTENSION citext; CREATE TABLE t (id int PRIMARY KEY, name citext); INSERT INTO t VALUES (1, 'İpek'), (2, 'ΟΣ')")
        run(weir, f"CREATE SUBSCRIPTION s CONNECTION '{url}' PUBLICATION p WITH (manage_publication)")
        query = "SELECT id FROM t WHERE name IN ('ipek', 'ος')"
        if (ours := run(weir, query)) != (theirs := run(upstream, query)):
            yield f"Weir finds {ours}, and the upstream {theirs}"


main(attack, workers=1)
