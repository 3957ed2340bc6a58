# A restart computes saved keys above a `max` again

**Status:** open

**Found by** an independent test of heavy keys.

**How it showed.** A view ranked stories, and showed each one's last comment. After a few comments and a restart of all workers, every saved key was computed from its rows. Without the `max` they were restored.

**Cause.** Read from the code: a key catches up by undoing writes at a position that is made up (`dataflow/src/flows/amend.rs`). To undo a new maximum takes a lookup at that position, which is never answered.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/restart_computes_keys_above_a_max.py`, which is expected to fail.
