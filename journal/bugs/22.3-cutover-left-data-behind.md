# A cutover left large objects and extensions' tables behind

**Status:** fixed

**Found by** an independent test of the cutover. Nothing named them.

**Cause.** Losses were gathered from the tables that Weir had.

**Fix.** `cutover/inventory.rs` lists every table in the upstream's own catalog, its large objects and its prepared transactions. Whatever is not followed is refused as `tables`, `large_objects` or `upstream`. A table that a user's own list leaves out gets a warning, since that was a choice.

**Cost.** A database with unlogged, foreign or extensions' tables needs one more word in `weir.cutover_without`.

**Left.** No inventory is taken of an upstream that cannot be reached. The word `upstream` gives that up. A backup of a follower names only published tables.

**Test.** `a_cutover_is_refused_for_data_that_is_not_followed` in `crates/weir/tests/upstream/inventory.rs`.
