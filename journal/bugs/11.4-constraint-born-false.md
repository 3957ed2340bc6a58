# A migration at `READ COMMITTED` published a false constraint

**Status:** fixed

**Found by** an independent test of migrations. A transaction added a unique or a foreign key, and wrote a row. Another's write broke the key only together with that row, and both committed.

**Cause.** The lookups by which its own row met the new key were not validated. In two cases the table's lock had lapsed, as in [11.1](11.1-migration-loses-its-lock.md).
In the third there was none: a table that was only the parent of a lookup was not locked, and `FOR KEY SHARE` does not stop an update of a column that others do not yet know as a key.

**Fix.** That of 11.1. And at this level a lookup by a foreign key counts as touching its table, so the migration locks that first.

**Cost.** A migration at `READ COMMITTED` that adds a foreign key and writes the child keeps the parent's writers out until it commits, as in PostgreSQL.

**Test.** `crates/weir/tests/migrations/read_committed.rs`.
