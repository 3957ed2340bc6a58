"""Rare forms give another result than PostgreSQL's, with no error."""
import lab
import psycopg

# Each with PostgreSQL's result.
CASES = [("SELECT pg_typeof(n)::text FROM (VALUES (1::amount)) v (n)", "amount"), ("SELECT interval '1 day'::citext::text", "P1D"),
         ("ALTER TABLE prices ALTER half TYPE numeric; SELECT 1", 1), ("SELECT half::text FROM prices", "1.50")]


def attack(cluster):
    db = cluster.connect()
    lab.run(db, "CREATE DOMAIN amount AS int", "CREATE EXTENSION citext", "SET IntervalStyle = iso_8601",
            "CREATE TABLE prices (n int, half numeric(10, 2) GENERATED ALWAYS AS (n * 0.5) STORED)", "INSERT INTO prices VALUES (3)")
    for text, wanted in CASES:
        try:
            if (got := lab.run(db, *text.split("; "))[0][0]) != wanted:
                yield f"{got} for {wanted}: {text}"
        except psycopg.Error as error:
            assert error.sqlstate == "0A000", error


lab.main(attack, workers=1)
