# 2.22 `setval(..., max(id))` missed acknowledged rows, so ids repeated

**Status:** fixed

**How it showed.** On a worker that lagged, it set the sequence below the largest id.

**Cause.** Its arguments were computed like a lone read, which may be a second stale. After pipelined reads it used their snapshot.

**Fix.** They are computed on the latest position, as for a write. If the transaction began as a pipeline of reads, the log confirms those and its own
first, and the batch is run again if they are out of date.

**Test.** `tools/simulator/src/scene/commits.rs`: the scene `setval-while-behind`, and `crates/weir/tests/sessions/commits.rs`:
`setval_does_not_go_by_the_stale_snapshot_of_a_pipeline`.

**Cost.** One more round trip to the log for each `setval`.
