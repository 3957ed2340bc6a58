# What 0.2 left wrong misleads queries until it has been verified

**Status:** partly fixed

**Found by** a reading of the manual against the promises.

**How it shows.** From the first new worker until [the verification](../mending-what-0.2-stored.md) ends, a query could go by a false constraint, a view's old plan, a wrong index or a wrongly followed row.

## Indexes, constraints and plans

**Fix.** No cluster is shared with 0.2, and no statement reads or writes a table until all have been verified. [Verifying before serving](../verifying-before-serving.md) has the design, and the fixes that were tried before it.

**Cost.** An upgrade from 0.2 stops the cluster, for about one scan of each index.

**Tests.** `crates/weir/tests/upgrades/unverified.rs` and `stopped.rs`.

## Followed tables

**Fix.** An applier proves no read fresh while one of its tables is yet to be compared (`crates/upstream/src/apply/mod.rs`). A table that the role may no longer read stops, so that the others go on.

**Cost.** Reads of a subscription's tables wait, or get `57P03`, for as long as a copy of them all would take. That happens twice: when an upgraded worker first applies them, and after the raise. A table that the upstream has locked prolongs it.

**Open.** A read whose staleness bound reaches back before the upgrade still gets 0.2's rows, as does any read [once a comparison has failed](new-uncomparable-table-stops-all-reads.md). To list the tables as unreadable would end the first, but the cutover drops such tables, and with a dead upstream they are the only copy.

**Test.** `a_row_that_0_2_has_got_wrong_is_not_served_before_its_table_is_compared` in `crates/weir/tests/upstream/upgrade.rs`.

**Expected failure.** `nor_is_it_served_to_a_read_that_accepts_rows_from_before_the_upgrade` in the same file.
