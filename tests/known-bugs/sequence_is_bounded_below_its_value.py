"""ALTER SEQUENCE accepts a MAXVALUE below the value that has been drawn. PostgreSQL gives 22023."""
from lab import attempt, main, run


def attack(cluster):
    client = cluster.connect()
    run(client, "CREATE SEQUENCE s", "SELECT setval('s', 11)")
    if not attempt(client, "ALTER SEQUENCE s MAXVALUE 8"):
        yield f"it was accepted, and last_value is {run(client, 'SELECT last_value FROM s')}"


main(attack, workers=1)
