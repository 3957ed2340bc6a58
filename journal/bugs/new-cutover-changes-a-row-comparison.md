# The cutover changed the collation of a comparison of rows

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** `CHECK ((a, id) < (b, id))` under ICU passed the cutover, and then took rows that the upstream refuses.

**Cause.** `needs_locale.sql` missed the list of collations that such a comparison has.

**Fix.** It reads that list too.

**Test.** `a_cutover_is_refused_for_a_comparison_of_rows_under_a_collation_that_weir_lacks` in `crates/weir/tests/upstream/cutover.rs`.
