# `weir migrate` sent a large `COPY` twice

**Status:** fixed

**Found by** an independent test of the operator's tools. The rows were loaded once, but their serial ids started after those of the first try.

**Cause.** It learned that a change could not share a transaction with the row for its history only by trying. It then rolled back and ran the change again, but sequences do not go back. A large `UPDATE` that called `nextval` fared likewise, and a transaction that had become read-only failed.

**Fix.** A statement that may be staged runs in a transaction block, and the row follows under a savepoint. If the row is refused, only that is undone, and another session records the change around its commit.

**Cost.** Three more round trips for such a statement. One that loses a conflict is run again, and may then leave a gap.

**Test.** `migrate_sends_a_change_that_is_too_large_for_memory_only_once` and the next in `crates/weir/tests/files.rs`.
