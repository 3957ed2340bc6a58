# A load of a parent failed a transaction that had altered its child

**Status:** partly fixed

**Found by.** An independent test of the locks.

**How it showed.** `BEGIN; ALTER TABLE child ADD x int; COMMIT` got `40001` if a staged `COPY` into the parent ended meanwhile.

**Cause.** A load gives its table new indexes, and edits each referring table to name those. The draft took that for a rival's change of the child.

**Fix.** The draft points its own foreign keys at the new indexes, and does not count such an edit (`txn/src/schema/heirs.rs`). To have the load wait for the child's DDL was rejected: loads of parents and children would then lock each other's tables.
A new view of the loaded table follows in the same way: its readers name the new indexes, and what Weir makes for it is built only at the commit.

**What remains.** A new foreign key of old rows to that table still conflicts. Its check may have seen the parent's old rows, and a staged `DELETE` knows nothing of the key, so to redirect it could leave orphans. So does a view that replaces an index of another view, or whose transaction has skipped or undone a statement. Neither was attempted. `tests/known-bugs/load_fails_a_new_foreign_key.py` shows the first.

**Test.** `migrations::queued_loads::a_load_of_a_parent_fails_no_change_of_its_child` and `a_load_fails_no_new_view_of_its_table`.

**Cost.** None.
