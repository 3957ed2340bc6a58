# A serializable `SKIP LOCKED` that comes up short holds up its queue's producers

**Status:** fixed

**Found by** an independent test of the fix for 11.6. Inserts waited for up to 4 s, and most consumers got `40001`. `READ COMMITTED` is unharmed.

**Cause.** Such a pick counted as having read its whole range, so it lost to each new job. A transaction that keeps losing takes read locks for its client's next try.

**Fix.** Such a search is kept apart from the reads. It takes no read locks, and the leader [orders the consumer before the producers](../consumers-before-producers.md) unless that would be write skew.
That also mends the `SKIP LOCKED` cursor that got `40001` when a job was added.

**Cost.** The leader notes the keys that each commit has read. Commit requests have a new field in format 3.

**Test.** `a_consumer_that_comes_up_short_commits_beside_producers_unless_that_is_write_skew` in `crates/weir/tests/sessions/locks/validation.rs`.
