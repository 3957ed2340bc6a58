# Ids that were reserved under a lock were given twice

**Status:** fixed

**Found by** an independent test of the drivers. Clients called `setval('ids', nextval('ids') + 99)` under a lock, in one statement or one batch. Half of the ids or more were given twice.

**Cause.** There were three. An autocommit statement freed its lock with the query of the call's arguments, before the call. A row's values were drawn before its advisory lock was taken. And a batch or a locking subquery drew before it had its row, as in [19.4](19.4-ids-drawn-before-the-lock.md).

**Fix.** A call whose arguments take a lock opens a transaction. A row that may wait for a lock draws only when it comes to its `nextval`.

**Cost.** A row with a lock or a volatile subquery takes a trip to the leader for each draw.

**Test.** `ids_that_are_reserved_under_a_lock_are_given_once` in `crates/weir/tests/sessions/shortcuts.rs`.
