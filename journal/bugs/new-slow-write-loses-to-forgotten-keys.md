# A slow write never ended, though it had precedence and no true rival

**Status:** fixed

**How it showed.** In simulated seed 53058, whose voters have very little memory, an update of 200 rows by an index took 5 s a run. It lost eleven times to updates of other rows.

**Cause.** The leader's history had shed the table's keys, so any write to the table conflicted. But the update's precedence held back only the writers of the keys that it had read.

**Fix.** A submission that conflicts, and asks for precedence, reserves the whole of each table whose keys since its snapshot have been forgotten (`log/src/conflict/checker.rs`).

**Test.** `crates/log/src/conflict/tests.rs`, `a_transaction_that_has_lost_to_forgotten_keys_keeps_their_whole_table`.

**Cost.** All writers of such a table wait for one run, as they do for a statement that scans it.
