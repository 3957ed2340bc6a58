# A load of a parent failed a transaction that had altered its child

**Status:** partly fixed

**Found by.** An independent test of the locks.

**How it showed.** `BEGIN; ALTER TABLE child ADD x int; COMMIT` got `40001` if a staged `COPY` into the parent ended meanwhile.

**Cause.** A load gives its table new indexes, and edits each referring table to name those. The draft took that for a rival's change of the child.

**Fix.** The draft points its own foreign keys at the new indexes, and does not count such an edit (`txn/src/schema/heirs.rs`). To have the load wait for the child's DDL was rejected: loads of parents and children would then lock each other's tables.
A view of the loaded table, or a new foreign key of old rows to it, still conflicts with the load. That was not attempted: the view's readers and materializations, and the key's check, would have to follow too. `tests/known-bugs/load_fails_a_new_view.py` shows it.

**Test.** `migrations::queued_loads::a_load_of_a_parent_fails_no_change_of_its_child`.

**Cost.** None.
