# A replica that has used up its reserve can stay full after a `DELETE`

**Status:** open

**How it showed.** A store with about 1 MiB left of a disk of 128 applied the deletion of a third of its rows, and freed nothing. Nothing is lost or wrong, and the other replicas take the writes.

**Cause.** The leader admits writes by the room of a majority, so one replica of three can run through its reserve. A compaction writes before it removes, and the [smallest step](new-deletion-frees-nothing.md) can take a quarter of the reserve, or more.
A store that then falls behind is emptied and copied anew. But one that keeps up, as in an idle cluster, is sound and stays as it is.

**Fix.** None yet. Emptying it would destroy a sound replica, whose copy might not fit again. Further writes end it, by leaving the store behind, and so does a little more disk.

**Test.** Expected to fail: `deleting_frees_a_store_that_has_used_up_its_reserve`, in `crates/store/tests/full_disk.rs`.
