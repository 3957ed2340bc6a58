# A write that had ended in `40003` took effect after its client had checked

**Status:** fixed

**Found by** an independent record of requests under faults. A worker was cut off for 11 s. Its client checked through another worker, found no effect and wrote again. When the link returned, the old request committed too, over the newer value.

**Cause.** The worker gave up after 10 s, but the leader admitted a request for a minute, and the kernel went on sending it.

**Fix.** Each copy of a commit request expires 5 s after the worker's newest proof, by the cluster's clock. The leader only defers a late copy, and a worker that is still waiting sends another, with a lifetime that allows for the delay.
`40003` comes 5 s after the last copy has expired. Resetting closed sockets would have mended the cut link, but not a request that waits at a paused voter or relay.
This holds once the cluster is in format 3.

**Cost.** Nine bytes in each commit request, and a second sending of one that took over 5 s to reach the leader.

**Test.** `a_write_whose_outcome_was_called_unknown_is_not_admitted_afterwards` in `crates/weir/tests/voters.rs`.

**A second way.** An independent test of that fix paused two voters of three. The leader had appended the entry in time, and proved a read on their return just before it committed that entry, so a check still missed the write.
Now strict reads wait while an entry with an expired request has yet to commit (`log/src/voter/expiries.rs`). So if most voters' disks hang under writes, those reads stop after 5 s.
Our first fix withheld every proof, which `full_disks_refuse_no_read` showed to stop all reads. The proof now says that an entry is overdue.
The test is `no_strict_read_misses_a_write_whose_outcome_was_called_unknown` in `crates/log/tests/simulation/leaders.rs`.
