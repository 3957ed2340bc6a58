# A replica that has used up its reserve can stay full after a `DELETE`

**Status:** open

**How it showed.** A store with about 1 MiB left of a disk of 128 applied the deletion of a third of its rows, and freed nothing. Nothing is lost or wrong, and the other replicas take the writes.

**Cause.** The leader admits writes by the room of a majority, so one replica of three can run through its reserve. A compaction writes before it removes, and the [smallest step](new-deletion-frees-nothing.md) can take a quarter of the reserve, or more.
A store that then falls behind is emptied and copied anew. But one that keeps up, as in an idle cluster, is sound and stays as it is.

**Fix.** None. Further writes end it, by leaving the store behind, and so does a little more disk. Two fixes were tried on the test below, which writes 2,540 rows, and were not kept:

- *More room.* RocksDB takes 4 MiB in advance for a manifest of a few KiB. With 64 KiB the test passes, and so it does with 2,600 rows. But writes use up that room too: with 2,640 the store stays full as before.
- *Room that only compactions may take.* Besides that, the store refused rows that would leave less than a quarter of the reserve. The test passes, but a write of 2,600 rows waits for ever, where it had been applied and then freed.
  With half of the reserve, which a step over two files can need, the test's own write waits. What waits is a committed entry, and the `DELETE` or `DROP` is behind it. One replica of three would be copied anew.
  But a lone worker, or a majority whose disks another program has filled, would stop where it now goes on. That is worse than this bug.

Once the room is gone, a file cannot be made smaller without writing its other rows first. So the store would have to give up rows, and count on its peers for them. That destroys a sound replica before its replacement exists, and the copy might not fit again.

That is no proof that it cannot be done safely. A store could first measure that its live rows would fit, and then be emptied on the same terms as one that has fallen behind. This has not been tried.

**Test.** Expected to fail: `deleting_frees_a_store_that_has_used_up_its_reserve`, in `crates/store-rocks/tests/full_disk.rs`.
