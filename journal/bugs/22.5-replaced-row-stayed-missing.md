# A row that 0.3 had replaced stayed missing

**Status:** fixed

**Found by** an independent test of the caveats in the manual. Two `citext` keys that only Weir finds equal had become one row.

**Cause.** Only the tables of 0.2 were compared with the upstream's, and 0.4 recorded the same proof as 0.3.

**Fix.** A table of either release whose key has a `citext`, under cases that may differ, loses its proof and is compared once. One that differs is copied, and stops if the pair is still there.

**Cost.** Such a table cannot be read between the upgrade of its applier and that comparison.

**Test.** `a_row_that_release_0_3_has_replaced_is_not_left_missing` in `crates/weir/tests/upstream/collations/citext.rs`.
