# 5.10 One worker that was cut off from the others stopped all migrations

**Status:** fixed

**How it showed.** With the first worker cut off from the other workers, but not from the voters, no `CREATE INDEX` ended.

**Cause.** Jobs go to the first worker that is up, and the controller did not heed a worker's word that it was cut off.

**Fix.** Such a worker is marked down, unless half of the workers say the same. It keeps its shards.

**Test.** `crates/cluster/tests/controller/copies.rs`: `a_worker_that_is_cut_off_is_down_unless_most_are`.

**Cost.** While it is down, each of its reads asks the leader for a position.
