# 13.4 A table that left its published schema for a moment lost the writes in between

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** `SET SCHEMA` out, an insert, and `SET SCHEMA` back. The row never came.

**Cause.** Two shapes were compared by value, so a change that was undone left no trace.

**Fix.** The shape has the version of the `pg_depend` row that ties the table to its schema. A table that was a partition for a moment had the same
gap under `publish_via_partition_root`. That alters all of its columns, which now has it copied again too.

**Cost.** Under such a publication, altering every column of a table at once copies it needlessly.

**Test.** `crates/weir/tests/upstream/identity.rs`: `a_table_that_was_out_of_its_publication_for_a_moment_is_copied_again`.
