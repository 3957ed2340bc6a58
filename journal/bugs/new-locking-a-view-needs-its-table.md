# `FOR UPDATE` of a view needs a privilege on its table

**Status:** open

**Found by** an independent test of the clients.

**How it shows.** A role that has `SELECT` and `UPDATE` on a view gets `42501` for `SELECT ... FROM view FOR UPDATE`. One that has `UPDATE` on the table needs only `SELECT` on the view.

**Cause.** A lock's target names only its table (`sql/src/needs.rs`), and the views between are lost.

**Fix.** None has been tried. Each target would have to keep its chain of views, since every owner's right must be checked again as grants change.

**Test.** `tests/known-bugs/locking_a_view_needs_its_table.py`, which is expected to fail.
