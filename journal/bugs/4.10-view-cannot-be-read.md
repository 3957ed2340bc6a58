# 4.10 A view failed with `53200` while its stored tables were rebuilt, and some could never be read

**Status:** fixed

**How it showed.** After a staged `COPY` of ten rows, reads of the top ten of 400,000 groups ran out of memory until the rebuild ended. A view with an `array_agg` of as many rows, which is not stored, always did.

**Cause.** Without a stored table the view is computed from its sources, and grouping held every group at once.

**Fix.** In a read of a view, groups that outgrow half of the memory that the statement can have at the moment are split by the hash of their keys, and the input is read again for each part (`exec/src/cursor/aggregate.rs`).
All passes see one snapshot, and a statement with a volatile function is never split. A read that still runs out of memory, as in a sort, gets `57P03` if a stored table
above one of its view's tables is suspended or being built (`worker/src/workspace.rs`).

**Test.** `weir/tests/memory.rs`: `a_view_whose_groups_do_not_fit_is_computed_a_part_at_a_time`, and `a_read_too_large_to_compute_is_told_to_retry_only_if_its_view_lags`, which an earlier rewrite had deleted.
At first they were split at half of the limit, which a worker under pressure never let them reach: `exec/tests/exec/costs.rs`, `a_views_groups_are_split_sooner_while_others_hold_much_of_the_memory`.

**Cost.** Such a read scans its tables once for each part, so its time grows with the square of its groups. While memory is short it takes up to four times as many parts.
