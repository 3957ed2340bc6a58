# After `SET DEFAULT` had returned, a row could still appear with the old default

**Status:** fixed

**How it showed.** An insert took a default and stayed open. `SET DEFAULT` returned, a `strict` read found no row, and a later one found it with the old default. No serial order of the statements gives that.

**Cause.** A writer was carried over a change of a default, with the value that it was bound to.

**Fix.** The change waits for those who have taken the default, as in PostgreSQL. A transaction that comes later moves its snapshot on, and a lone `COPY` is bound again.
One that is missed is refused. One that cannot move on is waited for too if it has written, and otherwise keeps the default that it was bound to and does not fail: see [the rest of this](new-old-query-after-its-replacement.md).

**Test.** `crates/weir/tests/migrations/waits.rs`: `no_row_comes_with_an_old_default_once_its_change_has_returned`. `transactions.rs`: `a_copy_is_waited_for_or_takes_the_new_default`.

**Cost.** The change waits for as long as such a writer stays open, and may stop other blocks for a moment at their first insert.
