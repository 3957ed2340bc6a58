# A second host stopped a follower that went back to 0.3

**Status:** fixed

**Found by** an independent test of upgrades. The subscription retried for ever.

**Cause.** The connection string was stored whatever the cluster's format.

**Fix.** Several hosts are refused before format 4.

**Cost.** None.

**Test.** `no_second_host_is_stored_while_a_worker_could_go_back_to_0_3` in `crates/weir/tests/upstream/collations/mod.rs`.
