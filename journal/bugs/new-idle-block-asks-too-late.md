# A block that was idle for 10 s lost its snapshot while the schema kept changing

**Status:** fixed

**How it showed.** An independent audit had two clients create and drop tables on a worker of 128 MiB. Four of six other blocks, which were idle for 16 s, got `40001`, "snapshot too old". One had only inserted a row.

**Cause.** Stores [then keep a position for 10 s](new-schemas-of-half-a-minute.md) unless they are asked for longer. A block's worker first noted its position after 5 to 7 s, and asked only when it had known of it for 5 s more.
On a busy worker, later positions could also push that note out of its list, for up to 20 s.

**Fix.** A worker asks as soon as it uses a position that its stream passed over 4 or 5 s ago. Its list has only those (`crates/store/src/client.rs`).

**Test.** `crates/store/tests/cluster/main.rs`: `a_position_that_is_some_seconds_old_is_kept_at_the_first_request`.

**Cost.** An idle block's worker sends its first round of such requests about 6 s sooner.
