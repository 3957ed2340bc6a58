# 3.12 Abandoned reads shut a view on a worker for good

**Status:** fixed

**How it showed.** After a client had pipelined 260 endless reads and left, every miss of that view got `57P03`.

**Cause.** Nothing watched for the end of a connection while it waited for a read that was started ahead. And one connection may
start as many as a view has places for fills.

**Fix.** After a second, that wait is watched like any other. The reads behind one that has waited for 3 s are given up, and asked
for again in their turns.
So are those of a client that takes no replies for as long, or that binds them and does not run them.

**Test.** `crates/weir/tests/sessions/harm.rs`, `endless_reads_in_a_pipeline_neither_shut_their_view_nor_outlive_their_client`

**Cost.** After such a wait, the rest of that window of reads no longer overlap.
