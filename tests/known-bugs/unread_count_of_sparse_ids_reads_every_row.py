"""If ids are far apart, as those that hold a time are, each read of the manual's unread count costs as much as the unread rows."""
from lab import main, metric, run

RACE = "The work of a read depends on what Weir has built by then, in the background."
STEP, READS = 1 << 22, 10


def attack(cluster):
    def cost(story, unread):
        """The work of a read that follows a new comment, once other readers have warmed the story."""
        first, costs = story << 44, []
        run(db, f"INSERT INTO comments SELECT {first} + n::bigint * {STEP}, {story} FROM generate_series(1, {unread}) n",
            f"INSERT INTO markers SELECT {story * 1000} + n, {story}, {first} FROM generate_series(1, {2 * READS}) n")
        for n in range(1, 2 * READS + 1):
            before = metric(cluster.workers[0], "weir_view_fill_fuel_total")
            run(db, f"INSERT INTO comments VALUES ({first + (unread + n) * STEP}, {story})", f"SELECT unread FROM unread WHERE reader = {story * 1000 + n}")
            costs.append(metric(cluster.workers[0], "weir_view_fill_fuel_total") - before)
        return sum(costs[READS:]) / READS

    db = cluster.connect()
    run(db, "CREATE TABLE markers (reader bigint, story bigint, last_read bigint NOT NULL, PRIMARY KEY (reader, story))",
        "CREATE TABLE comments (id bigint PRIMARY KEY, story bigint NOT NULL)", "CREATE INDEX ON comments (story, id)",
        """CREATE MATERIALIZED VIEW unread WITH (key = 'reader') AS SELECT reader, m.story, count(c.id) AS unread
           FROM markers m LEFT JOIN comments c ON c.story = m.story AND c.id > last_read GROUP BY reader, m.story""")
    cost(1, 4000)  # So that Weir builds what it wants.
    few, many = cost(2, 500), cost(3, 32000)
    if many > 16 * max(few, 50000):
        yield f"a read takes {few:,.0f} units of fuel with 500 unread comments, and {many:,.0f} with 32,000"


main(attack, workers=1)
