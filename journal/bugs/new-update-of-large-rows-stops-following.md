# An update of short rows and then of long ones stopped all following

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** On a worker of 256 MiB, the applier failed with `53200` at each try.

**Cause.** It chose how many rows to look up together by the size of the last ones, and the error ended its term.

**Fix.** It tries again with an eighth as many. If one row is too much, only that table is copied again.

**Test.** `an_update_of_short_rows_and_then_of_long_ones_is_applied` in `crates/weir/tests/upstream/rows.rs`.
