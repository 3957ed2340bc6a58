# Table that is always read is never followed

**Status:** open

**Found by** an independent test of the fixes of following.

**How it showed.** Without a superuser, a table that the upstream reads without a break is never followed.

**Cause,** from reading the code. Since the fix for busy tables, `upstream/src/publication/mod.rs` publishes none that it cannot lock within 100 ms.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/table_that_is_always_read_is_never_followed.py`, which is expected to fail.
