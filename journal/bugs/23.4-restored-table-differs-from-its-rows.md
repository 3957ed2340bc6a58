# `restore --table` left a column NULL, and stored values that a column forbids

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** After `DROP EXPRESSION`, a once generated column was NULL in every restored row. And in a row of over 1 MiB, a column that had been narrowed to `json[]` or `numeric(5,2)[]` took text that is not JSON, or 1e200.

**Cause.** A backup has no generated values, and nothing tested that the target generates them. The compact form of a large value was checked only for its kind.

**Fix.** The restore is refused if the target has such a column and does not generate it. Each element of a compact value is checked and rounded as its text would be.

**Cost.** A compact array is copied once more while it is read.

**Test.** `a_table_that_no_longer_generates_a_column_is_not_restored_without_it` in `crates/weir/tests/backups/mishaps.rs`, and `a_narrower_column_reads_the_form_as_it_would_the_text` in `crates/types/src/format/compact.rs`.
