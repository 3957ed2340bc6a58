# 13.13 An upstream was put back to undo a migration, and Weir kept its values

**Status:** fixed

**Found by** an independent test of following under faults.

**How it showed.** `ADD COLUMN ... DEFAULT true` was undone from a copy of the disk, and run again with `false`. Weir kept `true`.

**Cause.** The history was proved by the last commit in the stream, and DDL sends none. Nor does the snapshot of a copy. The second migration even had
the same transaction id.

**Fix.** Whenever it has read the schema, the applier commits an empty logical message, which the stream now carries. A changed table is hidden until
that has been applied, so an upstream that loses the change loses this witness too.

**Cost.** One empty transaction at the upstream for each change of its schema. Other programs' logical messages are sent to Weir, which drops them.

**Test.** `crates/weir/tests/upstream/failures.rs`: `a_migration_that_the_upstream_has_lost_is_lost_here_too`.
