# A rewrite changes the oids of its table's indexes

**Status:** open

**Found by** a search for the siblings of [a table's changing oid](new-rewrite-changes-an-oid.md). A view, a default or a row that holds `'users_pkey'::regclass` keeps the old number.

**Cause.** A rewrite, a `TRUNCATE` and a staged load give each index a new id, and its oid is that id.

**To try.** Have an index remember its first id, as a table does. Not attempted.

**Expected failure.** `tests/known-bugs/rewrite_changes_the_oid_of_an_index.py`.
