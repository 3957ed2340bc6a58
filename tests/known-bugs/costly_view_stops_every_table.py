"""One INSERT beneath an unread view with a costly key stops the reads and writes of all other tables, on every replica.

Each row's expression is within its limit of fuel, but nothing limits an entry's. With CONTROL=1 the rows come first, and other
tables are served during the backfill of the same index.
"""
import os
import time

import lab


def attack(cluster):
    db, other = cluster.connect(), cluster.connect(1)
    lab.run(db, "CREATE TABLE c (id int PRIMARY KEY, t text)", "CREATE TABLE other (id int PRIMARY KEY)")
    view = ["CREATE MATERIALIZED VIEW v WITH (key = 'k') AS SELECT md5(repeat(t, 50000)) AS k, id FROM c"]
    rows = ["INSERT INTO c SELECT i, 't' || i FROM generate_series(1, 40000) i"]
    lab.meanwhile(lambda: lab.attempt(db, *(rows + view if os.environ.get("CONTROL") else view + rows)))
    began = served = time.monotonic()
    longest, errors, key = 0, set(), 0
    while served < began + 10 and time.monotonic() < began + 100:
        key += 1
        error = lab.attempt(other, f"SELECT * FROM other WHERE id = {key}", f"INSERT INTO other VALUES (-{key})")
        longest = max(longest, time.monotonic() - served)
        if error:
            errors.add(f"{error.sqlstate} {error.diag.message_primary}")
        else:
            served = time.monotonic()
        time.sleep(0.05)
    print(f"the longest gap was {longest:.1f} s")
    if longest > 8:
        yield f"another table could not be used for {longest:.0f} s: {errors}"


lab.main(attack)
