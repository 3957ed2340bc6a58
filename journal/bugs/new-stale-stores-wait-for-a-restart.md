# Shards whose replicas were all stale waited for a restart

**Status:** fixed

**How it showed.** A flush failed on each of three workers whose disks were over half full. The fault ended, but no shard was served until the workers were restarted. Nothing was lost. A lone worker did the same.

**Cause.** A stale store copies its shards from peers, and none had any to give. The log still had the entries, but only a start goes back to the stale store and reads them again: all that a running worker has in memory is at a later position.

**Fix.** If no replica has served some shard of its stale store for 15 s, a worker runs itself again in the same process (`until_stranded`, in `crates/store/src/repair.rs`). To the others that is a crash.
It does not while a provisional store has the last copy of a shard. If it then cannot open its store, it tries each second. At first it exited there, which a run with a longer fault showed.
At first it also [restarted in vain](new-stale-store-restarted-in-vain.md), and [could exit](new-restart-ended-the-worker.md) in two other ways.

**Test.** In `crates/store/tests/cluster/damage.rs`: `three_stale_stores_go_back_to_the_log`, `a_lone_stale_store_tries_the_log_until_its_fault_ends` and `stale_stores_start_again_only_once_their_source_is_lost`.
With real processes: `a_lone_worker_whose_flush_has_failed_starts_again_by_itself`, in `crates/weir/tests/disks.rs`.

**Cost.** The worker's clients lose their connections, and a copy that was under way begins anew. That is repeated for as long as the fault makes the store stale again, at most every 15 s.
