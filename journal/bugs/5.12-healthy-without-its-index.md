# 5.12 The cluster was healthy while no replica had an index

**Status:** fixed

**How it showed.** A worker that had missed a `CREATE INDEX` was called healthy at once. After the other two disks had been replaced on that
word, nobody had the index.

**Cause.** A shard counted as soon as it was flushed, whatever indexes it lacked. A copy took a peer's lack over, though another peer had
the index.

**Fix.** A worker reports the shards that lack an index which the log calls complete. They count for the log's retention, but neither for
health nor for the removal of another replica. A copy does without an index only if no peer gives it.

**Test.** `crates/cluster/tests/controller/copies.rs`: `a_replica_that_lacks_an_index_replaces_none`.
`crates/store/tests/cluster/damage.rs`: `a_replica_that_lacks_an_index_is_not_healthy_and_does_not_pass_the_lack_on`.
