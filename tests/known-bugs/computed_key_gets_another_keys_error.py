"""A read that gives its key as repeat('z', 1100) gets the error of another key's row. With a literal it does not."""
from collections.abc import Iterator

from lab import Cluster, attempt, main, run


def attack(cluster: Cluster) -> Iterator[str]:
    connection = cluster.connect(0)
    run(
        connection,
        "CREATE TABLE t (id int PRIMARY KEY, s text, j int)",
        "CREATE MATERIALIZED VIEW v WITH (key = 's') AS SELECT s, j, count(*) FROM t WHERE 6 / j > 2 GROUP BY s, j",
        "INSERT INTO t VALUES (1, repeat('z', 1100), 1), (2, 'b', 0)",
    )
    assert run(connection, f"SELECT j FROM v WHERE s = '{'z' * 1100}'") == [(1,)]
    if error := attempt(connection, "SELECT j FROM v WHERE s = repeat('z', 1100)"):
        assert error.sqlstate == "22012", error
        yield "it got the error of the key 'b'"


main(attack, workers=1)
