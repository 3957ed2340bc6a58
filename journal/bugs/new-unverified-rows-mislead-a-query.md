# What 0.2 left wrong misled queries until it had been verified

**Status:** fixed

**Found by** a reading of the manual against the promises.

**How it shows.** From the first new worker until [the verification](../mending-what-0.2-stored.md) ends, a query could go by a false constraint, a view's old plan, a wrong index or a wrongly followed row.

## Indexes, constraints and plans

**Fix.** No cluster is shared with 0.2, and no statement reads or writes a table until all have been verified. [Verifying before serving](../verifying-before-serving.md) has the design, and the fixes that were tried before it.

**Cost.** An upgrade from 0.2 stops the cluster, for about one scan of each index.

**Tests.** `crates/weir/tests/upgrades/unverified.rs` and `stopped.rs`.

## Followed tables

**Fix.** Each read goes by the marks of its own tables, and gets none that has not been compared. [The design](../what-keeps-a-table-from-being-read.md) has the options.

**Cost.** A table cannot be read for about as long as its copy would take, or for as long as its upstream is away.

**Tests.** `a_row_that_0_2_has_got_wrong_is_not_served_before_its_table_is_compared` and `a_table_that_cannot_be_compared_stops_alone_and_keeps_its_rows` in `crates/weir/tests/upstream/upgrade.rs`.
