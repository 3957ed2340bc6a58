# A block could commit an orphan under a foreign key that was added while it was open

**Status:** fixed

**How it showed.** An independent audit found it by reading, and it needs no fault. A block added to a counter in a parent and inserted a child. Meanwhile a foreign key was added, to a
unique column of the parent, and then another client changed that column. All three committed, and the child referred to no row.

**Cause.** The commit checked the child against the new key, and found the parent among the block's own rows, for which it recorded no read. The leader then redid the update
on the parent's newer version, and so dropped the only read of that row. It is what [2.4](2.4-redone-update-corrupts-a-ranking.md) had left.

**Fix.** The check records the presence of every key that the rows refer to, wherever it finds it, as a statement does (`Transaction::orphan`, in `exec/recheck.rs`).

**Test.** `crates/weir/tests/migrations/commits.rs`: `nor_on_a_parent_that_has_lost_the_key_which_that_check_found_in_it`.

**Cost.** Such a block gets `40001`. The update is still redone if the rival has left the key alone.
