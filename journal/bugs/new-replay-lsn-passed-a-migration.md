# `pg_last_wal_replay_lsn()` passed a migration that Weir had not applied

**Status:** fixed

**Found by** reading the fix of [22.7](22.7-after-lsn-was-met-too-soon.md). A synchronous standby that does not answer holds the moment open, and so shows it.

**Cause.** A commit is in the upstream's log before a probe can see it, and the stream has no trace of DDL. If nothing more was written, its client then read the very position that Weir had shown all along.

**Fix.** The client reads its position after the commit can be seen, so that is at least what the last probe before then found flushed. Weir therefore shows one byte less than that, unless the probe proves that no migration is committing: no transaction with an id is open, or else none holds a lock that DDL takes.

A barrier at each call was rejected, since a function that reports lag must not wait for the lag to end.

**Cost.** The position can be up to one probe later, about 100 ms. While the upstream's log stands still beside an open transaction, a probe lists `pg_locks`, once for each position or for as long as such a lock is held. It begins with format 5.

**Test.** `the_replayed_position_stops_short_of_a_commit_that_cannot_be_seen_yet` in `crates/weir/tests/upstream/history.rs`.
