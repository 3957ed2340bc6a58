# 5.1 An import into one shard got all three of its replicas marked down

**Status:** fixed

**How it showed.** On 16 workers, an import whose indexes start with one value left a shard with no replica. Statements on other tables got `57P03`.

**Cause.** Writers were paced by most workers, and stragglers were judged by the median worker. But availability is by shards, and three workers of many are neither.

**Fix.** Admission counts an entry as applied only once most live replicas of every shard have it (`log/src/voter/admission.rs`). The controller measures lag from
the *front*: what the median worker has, and also some live replica of every shard. So lag never costs a shard its last replica, and writers wait while all of a shard's are behind.

**Test.** `log/src/voter/admission.rs`, `the_replicas_of_one_busy_shard_set_the_pace_among_many_idle_workers`; `cluster/tests/controller/main.rs`,
`writers_wait_for_a_shard_whose_replicas_are_all_behind_and_none_is_marked_down`.

**Cost.** A skewed load goes at the pace of its shard, and other writes wait with it. Where a shard has two live replicas, the slower sets the pace of bulk writes until it is marked down.
If every live replica of a shard is stuck but still reports, all writes wait.
Pacing can keep that slower replica within the 3 s, so that it is never marked down: one at a tenth of its speed held bulk writes to about a quarter, and small ones beside them for up to 3 s. Small writes have since been [let past](../two-lanes-of-writes.md).
