# 1.10 A replica counted as durable after the log had been cut past its last flush

**Status:** fixed

**How it showed.** One worker's fsyncs stalled, in a cluster that stayed healthy. The other two were drained. After a restart of the first,
every table was gone.

**Cause.** A flush is a copy only while the log reaches back to it. Neither health nor the removal of a replica asked that.

**Fix.** The controller knows how far any leader has let the log be cut, and counts no flush before that. The log is not cut past a worker
that is up and flushing, so a replica that counts stays good. A worker reports a flush that has not ended in 15 s, and no replica is removed
on its word.

**Test.** `crates/cluster/tests/controller/copies.rs`: `a_flush_that_the_log_has_left_behind_is_no_copy`,
`the_log_is_not_cut_past_a_worker_that_only_flushes_seldom`.

**Cost.** After a long absence a worker is not healthy until its next flush, within 15 s. Reports have new fields.
