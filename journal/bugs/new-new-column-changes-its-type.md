# A followed column kept the text of a type that it had for a moment

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** One migration added an `oid` column, filled it, and made it a `regclass`. Weir kept the numbers.

**Cause.** A new column was taken to have always had its present type.

**Fix.** The type that the stream names for each column is compared with the column's. If they may print differently, the table is copied again.

**Test.** `a_value_is_not_kept_as_a_type_that_its_new_column_had_for_a_moment` in `crates/weir/tests/upstream/schema.rs`.
