"""A row that breaks both a domain's check and a column's NOT NULL gets 23502, where PostgreSQL gives 23514."""
from collections.abc import Iterator

from lab import Cluster, attempt, main, run


def attack(cluster: Cluster) -> Iterator[str]:
    connection = cluster.connect(0)
    run(connection, "CREATE DOMAIN odd AS int CHECK (VALUE % 2 = 1)", "CREATE TABLE t (id int PRIMARY KEY, a odd, b int NOT NULL)")
    error = attempt(connection, "INSERT INTO t VALUES (1, 4, NULL)")
    assert error and error.sqlstate in ("23502", "23514"), error
    if error.sqlstate == "23502":
        yield "the column's NOT NULL was checked before the domain"


main(attack, workers=1)
