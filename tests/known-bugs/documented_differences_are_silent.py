"""Some documented differences from PostgreSQL give another result, where they should give its result or 0A000."""
import lab
import psycopg

# Each with PostgreSQL's result.
CASES = [("interval '1 day'::text", "P1D"), (r"(regexp_match('aba', '(\w+?)+?a'))[1]", "ab"), ("pg_typeof(1::amount)::text", "amount")]


def attack(cluster):
    db = cluster.connect()
    lab.run(db, "CREATE DOMAIN amount AS int", "SET IntervalStyle = iso_8601")
    for value, wanted in CASES:
        try:
            if (got := lab.run(db, f"SELECT {value}")[0][0]) != wanted:
                yield f"{got} for {wanted}: SELECT {value}"
        except psycopg.Error as error:
            assert error.sqlstate == "0A000", error


lab.main(attack, workers=1)
