"""After a rewrite, a view's `'users_pkey'::regclass` is the oid of an index that is gone.

Right: an index keeps its oid, as its table does.
Cause: crates/sql/src/ddl/rewrite.rs and renew.rs give each index a new id, and its oid is that id.

CONTROL=1 indexes a column, which needs no rewrite.
"""

import os

import lab


def attack(cluster):
    key = "email" if os.environ.get("CONTROL") else "lower(email)"
    found = lab.run(
        cluster.connect(),
        "CREATE TABLE users (id int PRIMARY KEY, email text)",
        "CREATE VIEW key_of_users AS SELECT 'users_pkey'::regclass::oid AS index",
        f"CREATE INDEX ON users ({key})",
        "SELECT index = 'users_pkey'::regclass FROM key_of_users",
    )
    if found != [(True,)]:
        yield "the view has an oid that its query no longer gives"


lab.main(attack, workers=1)
