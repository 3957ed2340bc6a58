"""A statement with a volatile function gets an internal error from an index that is too costly to compute."""
from lab import attempt, main, run


def attack(cluster):
    db, forums = cluster.connect(), ",".join(map(str, range(300000, 0, -1)))
    run(db, "CREATE TABLE posts (id int PRIMARY KEY, parent int, forum int)", "INSERT INTO posts VALUES (1, NULL, 1)",
        f"""CREATE MATERIALIZED VIEW threads WITH (key = 'thread') AS
            SELECT coalesce(parent, id) AS thread, id FROM posts WHERE forum = ANY ('{{{forums}}}')""")
    if error := attempt(db, "SELECT id, random() FROM threads WHERE thread = 1"):
        yield f"the read got {error.sqlstate}"


main(attack, workers=1)
