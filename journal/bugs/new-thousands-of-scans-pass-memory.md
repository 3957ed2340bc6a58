# Thousands of scans at once take a worker past `--memory`

**Status:** partly fixed

**How it showed.** On a worker of 256 MiB, 1,000 clients each sent `SELECT * FROM t`, of 20 MB, and read nothing. It took 815 MiB. Any role that may read a table can do that. And 8,000 clients that each sent most of a message of 64 KB took it to 288.

**Cause.** A scan's pages were on no lease while it waited for the rest of their round, or for its next slice. A connection that was refused room for its buffers was let grow again as soon as they were small, and
messages of up to 64 KiB needed no room at all.

**Fix.** Pages are leased from when they arrive (`store/src/fetch.rs`, `exec/src/cursor/evaluation.rs`). A connection stays cramped until there is room for whole buffers, and meanwhile a message of over 16 KiB waits its turn (`postgres/src/wire.rs`).
The 8,000 messages now take 150 MiB, and the 1,000 scans 280.

**What remains.** 2,500 scans take 600 MiB, for the 3 s until those that wait in the store's queue give up. It is the same with `SELECT sum(length(a))`, so the clients' silence is not the cause. The excess is about a page for each of
the queue's 1,024 places, but what holds it has not been traced.

**Test.** Expected to fail: `tests/known-bugs/unread_scans_pass_memory.py`.
