"""Indexed numbers with thousands of digits after the point, just short of the limit, cost the leader several times what
as many bytes of whole numbers do, and all other writes wait for that."""
from lab import main, run


def attack(cluster):
    db = cluster.connect()

    def ticks():
        with open(f"/proc/{cluster.voters[0].pid}/stat") as stat:
            return int(stat.read().rsplit(")", 1)[1].split()[11])

    def cost(value):
        run(db, "DROP TABLE IF EXISTS t", "CREATE TABLE t (id int PRIMARY KEY, v numeric)", "CREATE INDEX ON t (v)")
        before = ticks()
        run(db, f"INSERT INTO t SELECT n, {value} + n FROM generate_series(1, 9000) n")
        return max(ticks() - before, 1)

    whole, fractions = cost("1e4800"), cost("1e-4800")
    if fractions > 1.4 * whole:
        yield f"the leader spent {fractions} ticks on the fractions, and {whole} on whole numbers"


main(attack)
