"""A subquery that is correlated by a list, within another correlated subquery, is joined by a column with few values."""
from lab import main, metric, run

QUERY = """SELECT count(*), sum(x.u) FROM {0} x WHERE x.t LIKE 'x%' AND x.k NOT IN (
    SELECT y.k FROM {0} y WHERE y.big = x.id AND (y.k = 2 OR y.u > 50)
    AND y.k IN (SELECT z.k FROM {0} z WHERE z.id IN (y.r, y.u) AND z.id % 3 = 0))"""


def attack(cluster):
    db, slices = cluster.connect(), []

    def spent():
        return sum(metric(worker, "weir_statement_slices_total") for worker in cluster.workers)

    for rows in (500, 2000):
        run(db, f"CREATE TABLE t{rows} (id int PRIMARY KEY, u int NOT NULL, k int, r int, big bigint, t text)",
            f"INSERT INTO t{rows} SELECT g, g * 7 % {rows}, g / 3 % 5, g / 2 * 2, {rows} - g, 'x' || g FROM generate_series(1, {rows}) g")
        run(db, *(f"CREATE INDEX ON t{rows} ({key})" for key in ("big", "k", "k, r")))
        before = spent()
        run(db, QUERY.format(f"t{rows}"))
        slices.append(spent() - before)
    if slices[1] > 8 * max(slices[0], 4):
        yield f"four times the rows took {slices[1]:.0f} slices of work in place of {slices[0]:.0f}"


main(attack, "2GiB", workers=1)
