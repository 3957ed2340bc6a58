# Two stores of three that fail again while they are being replaced wait for each other

**Status:** open

**How it showed.** In the store's simulated cluster, two of three workers fail their writes, begin provisional stores, and fail their writes again before those are whole.
90 s later both were still unsound, and every shard had one replica. Nothing is lost, and a restart of one of them mends both.

**Cause.** A provisional store that goes stale or is damaged is neither confirmed, rewritten nor begun again (`store/repair.rs`, `may_keep_both`). It can only be emptied, which takes two sound peers.

**Fix.** None. It could do what a restart does: give up the provisional store, keep the stale one, and begin another.

**Test.** Expected to fail: `crates/store/tests/cluster/damage.rs`, `two_stores_that_fail_again_while_they_are_replaced_begin_once_more`.
