# A copy waited for an idle transaction, and nothing said so

**Status:** partly fixed

**Found by** an independent test of the cutover. A table of one row was unreadable for as long as a session of another database stayed open.

**Cause.** PostgreSQL makes a slot only once every writing transaction of the server has ended.

**Fix.** After 2 s, `last_error`, the table's `error` and `weir status` name the process and its database.

**Cost.** A connection every 2 s while it waits.

**Left.** The wait itself. A copy of the subscription's slot with a plain snapshot would need none, but misses the earlier changes of a transaction that was open when its table was published. That was not tried.

**Test.** `a_copy_says_which_transaction_it_waits_for` in `crates/weir/tests/upstream/history.rs`. `tests/known-bugs/copy_waits_for_another_database.py` shows the wait, and is expected to fail.
