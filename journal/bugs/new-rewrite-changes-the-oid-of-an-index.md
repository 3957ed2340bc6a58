# A rewrite changed the oids of its table's indexes

**Status:** fixed

**Found by** a search for the siblings of [a table's changing oid](new-rewrite-changes-an-oid.md). A view, a default or a row that holds `'users_pkey'::regclass` keeps the old number.

**Cause.** A rewrite, a `TRUNCATE` and a staged load give each index a new id, and its oid was that id.

**Fix.** An index remembers its first id, as a table does, and so does an index on a materialized view.

**Test.** The end of `tests/sql/generated.slt`.

**Cost.** It needs format 3.
