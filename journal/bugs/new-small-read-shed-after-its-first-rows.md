# A small read got `57P03` at once if memory was short after its first batch

**Status:** fixed

**How it showed.** In simulated seed 80074, a healthy cluster refused a small join that had given out two rows. Connections had filled the worker's pool for a moment, and the join wanted 17 KiB.

**Cause.** A query waited for its turn at memory, and ran again, only until it had given out its first batch. That batch can be a single row.

**Fix.** A query is run again until it has given out 64 KiB (`Query` in `worker/src/grant.rs`). It keeps a count and a hash of those rows. The next run skips them, and takes over only if they are the same and in the same order. So the answer is always that of one run. Otherwise it gets `57P03`, as before.

Holding the first batches back would have been simpler, but then the first `FETCH` of a cursor would compute rows that nobody has asked for.

**Test.** `a_read_that_has_given_out_a_few_rows_waits_its_turn_and_goes_on_after_them` in `grant.rs`, and the test after it.

**Cost.** The first 64 KiB of each one-off query's rows are hashed, which was not timed. A read that is too large, and gives out a few rows first, is run up to six times before it gets `53200`.
Each run draws from a sequence anew, which leaves a gap. So a read that has given out values of `nextval` still gets `57P03`, and only after its wait.
