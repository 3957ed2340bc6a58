# Heavy keys whose readers had left kept those of other views waiting

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** Forty readers tried 60 cold views for 10 s and left. A key of another view, which takes 0.1 s, then had no answer in 20 s.
Four cancelled reads of one very costly view did the same, and kept every worker busy even after the view and its table were dropped.

**Cause.** Every flight went on without its askers, up to 16,384 on each worker. Their portions shared one queue on each worker, and kept their places until they ended.

**Fix.** Four flights on each worker may go on with no asker, so a reader that times out and retries still gets its key. Any other is given up within 3 s, and so is one whose view has gone.
Materializations take turns at the places for portions, and a portion queues again after every 32 slices (`crates/dataflow/src/fill/turns.rs`).

**Cost.** If readers with short timeouts return less often than every 1.5 s, only four of their keys on each worker make progress at a time.
A portion that has been sent to another worker is still finished there, unless its materialization is dropped.

**Test.** `only_a_few_flights_go_on_without_askers` and `a_short_portion_is_done_before_any_long_one_of_another_materialization`, in `crates/dataflow/src/owners/flight.rs` and `fill/turns.rs`.
