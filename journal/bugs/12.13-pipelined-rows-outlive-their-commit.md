# 12.13 Pipelined writes ignored `ON COMMIT DELETE ROWS`

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** Their rows stayed, and a later transaction copied them.

**Cause.** Writes that share a commit do not end as a transaction does.

**Fix.** A session with such a table does not share commits. Lone and pipelined writes ask one function.

**Test.** `crates/weir/tests/sessions/transcripts.rs`, `pipelined_writes_end_as_lone_ones_do`.

**Cost.** Each of that session's pipelined writes takes a round trip to the log.
