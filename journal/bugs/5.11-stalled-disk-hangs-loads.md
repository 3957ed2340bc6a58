# 5.11 One stalled disk hung every large `COPY`, in a healthy cluster

**Status:** fixed

**How it showed.** A `COPY` of 1,000 rows had not ended after 80 s, though a majority had it durably.

**Cause.** A load waited for every worker that was up, and a worker whose fsyncs hang stays up, since it writes to memory.

**Fix.** Once a majority has a flight, or has vouched for the load, the rest are waited for 10 s and as long again as that took. Then the
load goes on without them. A backfill, likewise, does not wait for a minority of replicas that are stalled, full, damaged or out of reach.
`weir status` names a stalled disk.

**Test.** `crates/weir/tests/disks.rs`: `a_stalled_disk_is_named_and_holds_up_no_load`. `crates/store/tests/cluster/damage.rs`:
`a_backfill_neither_fills_a_disk_nor_waits_for_one_that_is_full`.

**Cost.** A replica that is merely far slower than the others is left out too, and copies the shards of which it missed some rows.
