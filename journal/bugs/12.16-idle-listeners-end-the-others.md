# 12.16 Listeners that idled in transactions used up the memory for sessions

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** With ten of them, a worker refused connections, and ended a listener that had nothing unread.

**Cause.** Each could hold an eighth of that memory, and kept it after it had passed its limit.

**Fix.** Its mail is freed then, but for 256 KiB. All together may hold half, and beyond that those with the most unread are cut off first. As before, the error is sent when the transaction ends.

**Test.** `crates/weir/tests/sessions/notifications.rs`, `a_crowd_of_listeners_in_transactions_hurts_no_other`.

**Cost.** With more than four slow listeners, one can be cut off below its own limit.
