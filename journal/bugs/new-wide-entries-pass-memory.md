# A small `INSERT` beneath an unread view took a replica to six times `--memory`

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** The view had `max(repeat(t, 20000))`. The insert was acknowledged, so the replica did the same after each restart.

**Cause.** The store chose between a batch and sorted files by the size of the table's rows. An entry of a computed index can be far larger.

**Fix.** A batch that outgrows its limit as it is built is given up, and the changes go as sorted files. That now also holds in the entry that publishes a load.

**Test.** `crates/weir/tests/memory.rs`, `small_rows_with_wide_entries_in_a_computed_index_stay_within_memory`.
