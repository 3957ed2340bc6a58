# Two sessions with DDL waited for ever

**Status:** fixed

**Found by** the fuzzer, as [history 3100702](history-3100702.txt), and explained by an independent test of the locks. A batch with DDL waited for a row, whose holder then ran DDL on the same worker.

**Cause.** A worker's changes of the catalog take turns by a mutex. The batch kept that while it waited for the row, and no search for deadlocks knew of it.

**Fix.** The turn belongs to one try in the race for the catalog (`Race::in_turn`), and ends with the log's verdict. No caller can hold it across a wait for a lock.

**Cost.** None.

**Test.** `a_commit_that_waits_for_a_row_stops_no_other_ddl_of_its_worker` in `crates/weir/tests/migrations/deadlocks.rs`.
