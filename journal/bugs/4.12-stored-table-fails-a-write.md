# 4.12 A stored table failed a write that would have succeeded without it

**Status:** fixed

**How it showed.** An insert got `53200` because a view's expression found no memory, and another got `54000` once a count was kept above its table.
The first also stopped the window time for good, when such a row entered a window.

**Cause.** Upkeep suspended its tables only if its own lease was refused, and its limit of size left out what the transaction had read.

**Fix.** Any failure of upkeep that is not about the moment suspends the tables, unless it is a build's. So does a submission that would be too large
with its reads, its changes and all that follows from them.

**Test.** `crates/weir/tests/migrations/commits.rs`: `a_stored_table_fails_no_write_for_its_memory_or_its_size`.
