# A worker with a stale store restarted when the log could not help it

**Status:** fixed

**How it showed.** It was found by reading, and then simulated. A worker [started again](new-stale-stores-wait-for-a-restart.md) while it was cut off from the voters, and also after they had cut the log past its stale store, which they may do after a minute.
That ended its clients' connections and emptied its caches for nothing. It also discarded any copy that was under way, which beside stale peers can be the only one that is up to date.

**Cause.** The worker asked only whether some peer served its shards.

**Fix.** It also needs a recent proof from the leader, and asks the voters for the entries after its last flush. It restarts only if one gives them and none has dropped them (`could_start_from`, in `crates/log/src/stream/mod.rs`).

**Test.** In `crates/store/tests/cluster/damage.rs`: `a_stale_store_does_not_start_again_while_the_log_is_out_of_reach` and `a_stale_store_does_not_start_again_once_the_log_has_been_cut_past_it`.

**Cost.** While a shard has no source, one fetch from each voter every 15 s. A silent voter delays the restart by 10 s. No message is new.
