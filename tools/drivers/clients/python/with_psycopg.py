"""psycopg 3: typed parameters, pipelines, COPY, nested transactions, cursors and cancelling."""

import os
import threading
from datetime import datetime, timezone
from decimal import Decimal
from uuid import UUID

import psycopg
from psycopg.types import TypeInfo
from psycopg.types.json import Jsonb

db = psycopg.connect()
db.execute(os.environ["SCHEMA"])
db.commit()

posted = datetime(2024, 7, 1, 12, 30, 0, 5, timezone.utc)
story = ["it's å", Decimal("1.5"), ["a", None], Jsonb({"k": [1]}), UUID(int=7), b"\0\xff", posted]
[id] = db.execute(
    "INSERT INTO stories (title, price, tags, details, token, picture, posted)"
    " VALUES (%s, %s, %s, %s, %s, %s, %s) RETURNING id",
    story,
).fetchone()
db.commit()
for binary in [False, True]:
    print(db.execute("SELECT * FROM stories WHERE id = %s", [id], binary=binary).fetchall())

db.cursor().executemany("INSERT INTO votes VALUES (%s, %s)", [(id, n) for n in range(10)])
with db.cursor().copy("COPY votes FROM STDIN") as copy:
    for voter in range(10, 1000):
        copy.write_row((id, voter))
db.commit()
with db.cursor().copy("COPY (SELECT * FROM scores) TO STDOUT") as copy:
    print(list(copy.rows()))

# The driver prepares a statement once it has seen it five times.
for voter in range(8):
    db.execute("DELETE FROM votes WHERE voter = %s", [voter])
    print(db.execute("SELECT score FROM scores WHERE id = ANY(%s)", [[id, 99]]).fetchall())
db.rollback()

with db.transaction():
    db.execute("INSERT INTO votes VALUES (%s, -1)", [id])
    for row in [(id, -1), (99, 1), (id, None)]:
        try:
            with db.transaction():
                db.execute("INSERT INTO votes VALUES (%s, %s)", row)
        except psycopg.IntegrityError as error:
            print(type(error).__name__, error.diag.constraint_name, error.diag.message_primary)

with db.pipeline():
    db.execute("INSERT INTO votes VALUES (%s, -2)", [id])
    totals = db.execute("SELECT * FROM totals")
print(totals.fetchall(), totals.description)
db.commit()

with db.cursor("voters") as cursor:
    cursor.execute("SELECT voter FROM votes WHERE story_id = %s ORDER BY 1", [id])
    print(cursor.fetchmany(3), sum(voter for [voter] in cursor))
print(TypeInfo.fetch(db, "uuid"))

db.execute("SET TIME ZONE 'America/New_York'")
print(db.execute("SELECT posted, posted::date, posted::text FROM stories").fetchall())
db.rollback()

done = threading.Event()


def cancel():
    while not done.wait(0.05):
        db.cancel_safe()


canceller = threading.Thread(target=cancel)
canceller.start()
try:
    db.execute("SELECT count(*) FROM (SELECT generate_series(1, 100000000000)) AS endless")
except psycopg.errors.QueryCanceled as error:
    print(error.sqlstate)
finally:
    done.set()
    canceller.join()
db.rollback()
print(db.execute("SELECT * FROM totals").fetchall())
