# A migration that had stepped back ignored `weir_cancel_migration`

**Status:** fixed

**Found by** an independent test of the fixes to migrations.

**How it showed.** The call succeeded, and the constraint and the transaction's row were committed anyway. A cancel request at that time gave `40P01`. No release had the first.

**Cause.** Once migrations kept their indexes when they stepped back, the listed id named only those, and nothing watched it.

**Fix.** To cancel that id cancels the statement, whose error is then passed on.

**Cost.** None.

**Test.** `one_that_has_stepped_back_can_be_cancelled` in `crates/weir/tests/migrations/kept_work.rs`.
