# 1.4 A `DELETE` in `WITH` ran after the `INSERT` that waited for it

**Status:** fixed

**How it showed.** An `INSERT` joined `(SELECT count(*) FROM deleted)` to make the delete come first. It ran first all the same, skipped the
rows that were still there, and the delete then removed them.

**Cause.** What a step depends on was read from its optimized plan, from which the unread count was gone.

**Fix.** The binder records a dependency when it resolves the name, through plain `WITH` queries too. Steps run in the order in which they
are first read.

**Test.** `tests/sql/chains.slt`, "A write runs before whatever names it" and the cases after it.
