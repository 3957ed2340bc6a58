# A worker that was slow or cut off was never replaced

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** A worker with a hundredth of its core, or with no link to the other workers, was marked down. Many times `weir.give_up_after` later its shards still had two replicas.

**Cause.** The leader gave up on a worker only for its silence.

**Fix.** It also gives up on one that has reported for that long and is still down (`cluster/src/ailing.rs`). It takes one at a time, none that is gaining on the log, and none while writers are being slowed or half of the workers are in that state.

**Cost.** Such a worker gets shards again once it is up. If it is slow only under their load, they move back and forth, at most once in `weir.give_up_after`.

**Test.** `crates/cluster/tests/controller/ailing.rs`.
