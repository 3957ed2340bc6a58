# Thousands of statements at once took a worker past `--memory`

**Status:** fixed

**How it showed.** On a worker of 256 MiB, 1,000 clients each sent `SELECT * FROM t`, of 20 MB, and read nothing. It took 815 MiB. With 2,500 clients in `pg_sleep` it took 565, and with 8,000 that each sent most of a message of 64 KB, 288.

**Cause.** The future of every statement had room for that of a migration's commit, twice over: 186 KB, on no lease. A scan's pages were on none either while it waited for the rest of their round, or for its next slice.
A connection that was refused room for its buffers was let grow again as soon as they were small, and messages of up to 64 KiB needed no room at all.

**Fix.** A migration's future is boxed. Pages are leased from when they arrive (`store/src/fetch/`, `exec/src/cursor/evaluation.rs`). A connection stays cramped until there is room for whole buffers, and meanwhile a message of over 16 KiB
waits its turn (`postgres/src/wire/delivery.rs`). The three cases now take 199, 209 and 148 MiB.

**Test.** `worker/src/session/mod.rs`, `a_running_statement_is_small`. By counts: `store/tests/cluster/memory.rs`, `the_pages_that_a_call_has_gathered_are_on_a_lease`;
`exec/tests/exec/memory.rs`, `pages_are_counted_while_their_query_waits_for_its_turn`; `postgres/src/wire/tests.rs`, `buffers_stay_small_until_there_is_room_for_whole_ones`.
