# `SET c = DEFAULT` was lost across a rename of a column with no default

**Status:** fixed

**How it showed.** The column was renamed, added again and copied. The `COMMIT` succeeded, and the new column had the old value. An independent audit found it.

**Cause.** The statement was recorded as taking a default, which a rename ignores if there is none, and not as assigning the column that it named.

**Fix.** Every target of a `SET` is recorded as assigned (`sql/bind/update.rs`).

**Test.** `crates/weir/tests/migrations/waits.rs`: `setting_a_column_to_its_default_is_a_write_to_that_column`.
