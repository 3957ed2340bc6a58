"""A transaction fails at its 4,097th savepoint. With `autosave=always`, JDBC makes one before each statement and releases none."""
from lab import attempt, main


def attack(cluster):
    error = attempt(cluster.connect(), "BEGIN", *["SAVEPOINT PGJDBC_AUTOSAVE; SELECT 1"] * 5000, "COMMIT")
    if error and error.sqlstate != "54000":
        raise error
    if error:
        yield f"5,000 savepoints got 54000: {error}"


main(attack, workers=1)
