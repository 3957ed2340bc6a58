# A pipelined batch of reads got `57P03`, "the snapshot of this batch is too old", with no fault

**Status:** fixed

**How it showed.** Three times in 3.7 million pipelined reads, beside writes of 6 MB. It happens at will if the client is slow to take its replies while such writes go on.

**Cause.** A batch of hits kept only the range of positions at which its answers were true. When a later read needed a snapshot, the step of the log was looked up in the stream,
which holds only so many bytes of entries. A few large writes pushed the whole range out.

**Fix.** A batch holds a step in its range from its first read on, so taking its snapshot cannot fail. An answer for which there is no such step is not used.
A batch whose client keeps it waiting for 3 s takes its snapshot, so that the stores keep it too.

**Test.** `crates/weir/tests/sessions/transactions.rs`: `a_batch_of_reads_outlasts_the_entries_that_the_stream_holds`.

**Cost.** An open batch keeps one entry of the log in memory, as a transaction does.
