# A transaction that had moved its snapshot on committed rows which broke a published constraint

**Status:** fixed

**How it showed.** While a transaction was open, a foreign key was dropped, the transaction deleted a parent, and the key was added again. Both committed, and left an orphan.
So it went with `NOT NULL` and checks, and with any constraint that was added to a table which was younger than the transaction.

**Cause.** Since [snapshots move](4.6-migration-fails-a-valid-write.md), a commit was checked against the constraints that its *first* snapshot lacked. A later one can lack more.

**Fix.** It is checked against those that its present snapshot lacks, or any on which it had written before (`Committing::unmet`). A savepoint can bring back the rows of those.

**Test.** `crates/weir/tests/migrations/moves.rs`: `a_commit_meets_a_constraint_that_any_of_its_snapshots_lacked`.
