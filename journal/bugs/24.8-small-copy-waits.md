# A COPY of one row waited for a whole migration

**Status:** fixed

**Found by** an independent test of migrations. An `INSERT` went on beside a rewrite, and a small `COPY` did not.

**Cause.** Every `COPY` queued as a load does, before its size was known.

**Fix.** It begins as an `INSERT` does, and keeps its data if a migration is ahead. Only if it turns out to be large does it give up its lock, wait, and read that data again by the new columns.

**Test.** `only_a_large_copy_waits_for_a_migration`, in `crates/weir/tests/migrations/kept_work.rs`.

**Cost.** Such a `COPY` holds its data twice until its size is known.
