# `FOR UPDATE` gave rows that its own statement had changed or deleted

**Status:** fixed

**Found by.** An independent test of the locks left it as a lead. The same statements on PostgreSQL confirmed it.

**How it showed.** `WITH w AS (DELETE FROM q WHERE id = 2 RETURNING id) SELECT * FROM q WHERE id IN (TABLE w) FOR UPDATE` gave the deleted row. PostgreSQL gives none.

**Cause.** The later writes of a chain passed over the rows that an earlier one had written, but its locking queries did not.

**Fix.** They do, before their `LIMIT` counts the row (`exec/src/locking.rs`, `skip_locked.rs`). A writing `WITH` still ends before its reader starts, whereas PostgreSQL may interleave them, by its plan.

**Test.** `sessions::locks::needed::a_locking_query_leaves_out_the_rows_that_its_statement_has_written`, which runs on PostgreSQL too.

**Cost.** Such a query with a `LIMIT` is run again with a larger one if written rows fill that.
