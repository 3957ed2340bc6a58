# Write skew through SKIP LOCKED or a held cursor

**Status:** fixed

**Found by** an independent test of the locks. Two serializable transactions each missed the other's write, and both committed.

**Cause.** `SKIP LOCKED` recorded only the rows that it picked, even when it had seen that there were no more. A cursor `WITH HOLD` read all but its first MiB after the commit.

**Fix.** A pick that comes up short keeps all that it read (`exec/src/skip_locked.rs`). The commit validates the tables of unfinished cursors, as [a refresh does](11.2-cursor-loses-an-update.md).

**Cost.** A serializable worker that gets fewer jobs than its `LIMIT` can now [conflict](../consumers-before-producers.md). One that gets them all does not, nor any at `READ COMMITTED`.

**Test.** `a_skip_locked_that_comes_up_short_has_read_all_that_it_searched` and `what_a_held_cursor_has_yet_to_read_is_validated_by_the_commit` in `crates/weir/tests/sessions/locks/validation.rs`.
