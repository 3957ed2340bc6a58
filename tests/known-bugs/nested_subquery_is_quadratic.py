"""A subquery under an OR, which is correlated by a range of distinct rows, compares all pairs of rows."""
from lab import main, metric, run

QUERY = """SELECT count(*) FROM {0} x WHERE x.k = 4 OR NOT EXISTS (
    SELECT FROM (SELECT DISTINCT * FROM {0}) y WHERE y.id BETWEEN x.u AND x.u + 2 AND y.k = 3 AND y.u > 5)"""


def attack(cluster):
    db, slices = cluster.connect(), []

    def spent():
        return sum(metric(worker, "weir_statement_slices_total") for worker in cluster.workers)

    for rows in (500, 2000):
        run(db, f"CREATE TABLE t{rows} (id int PRIMARY KEY, u int, k int)",
            f"INSERT INTO t{rows} SELECT g, g * 7 % {rows}, g % 5 FROM generate_series(1, {rows}) g")
        before = spent()
        run(db, QUERY.format(f"t{rows}"))
        slices.append(spent() - before)
    if slices[1] > 8 * max(slices[0], 4):
        yield f"four times the rows took {slices[1]:.0f} slices of work in place of {slices[0]:.0f}"


main(attack, "2GiB", workers=1)
