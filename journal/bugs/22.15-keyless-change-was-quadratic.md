# One change of a table with no key took quadratic time and unbounded memory

**Status:** fixed

**Found by** an independent test of the cutover. Five deletes among 300,000 rows stalled all tables for over a minute.

**Cause.** The index that finds such rows left out `json` and all columns after the sixteenth. After each page of candidates, all were compared again, and all were kept.

**Fix.** The index has 32 columns, and the hash of any that has no equality. Each candidate is compared once. A commit that has passed over two batches' worth in vain has the table copied, which also gives an older table the new index.

**Cost.** A larger index for wide tables. Rows that agree in 32 columns can cost a copy.

**Test.** `rows_with_no_key_are_found_by_all_their_columns_or_else_copied_again` in `crates/weir/tests/upstream/sizes.rs`.
