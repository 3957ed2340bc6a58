"""A function that draws from a sequence is refused under a LIMIT, though a unique key picks one row. Release 0.2 answered it."""
from lab import attempt, main, run


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE)", "INSERT INTO users VALUES (1, 'ann')", "CREATE SEQUENCE s",
        "CREATE FUNCTION ticket(who int) RETURNS text LANGUAGE sql AS $$SELECT email || nextval('s') FROM users WHERE id = who$$")
    if error := attempt(db, "SELECT ticket(id) FROM users WHERE email = 'ann' LIMIT 1"):
        yield f"it got {error.sqlstate}"


main(attack, workers=1)
