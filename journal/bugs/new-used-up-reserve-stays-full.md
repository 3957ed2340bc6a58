# A replica that has used up its reserve can stay full after a `DELETE`

**Status:** fixed for one replica of a shard. Open for a lone worker, and for two replicas at once.

**How it showed.** A store with about 1 MiB left of a disk of 128 applied the deletion of a third of its rows, and freed nothing. Nothing is lost or wrong, and the other replicas take the writes.

**Cause.** The leader admits writes by the room of a majority, so one replica of three can run through its reserve. A compaction writes before it removes, and the [smallest step](new-deletion-frees-nothing.md) can take a quarter of the reserve, or more.
A store that then falls behind is emptied and copied anew. But one that keeps up, as in an idle cluster, is sound and stays as it is.

**Fix.** A store that has had under half of its reserve for 90 s measures what its live rows would take. If they would fit with an eighth to spare, and every peer is sound and has room, it calls itself damaged (`crates/store/src/repair/used_up.rs`).
It is then emptied on the usual terms, once its peers have read all its shards through, and is copied anew. A lone worker, or two such stores of one shard, still need more disk: they have nobody to rely on.

Two fixes within the engine were tried first, on a test that wrote 2,540 rows, and were not kept:

- *More room.* RocksDB takes 4 MiB in advance for a manifest of a few KiB. With 64 KiB the test passes, and so it does with 2,600 rows. But writes use up that room too: with 2,640 the store stays full as before.
- *Room that only compactions may take.* Besides that, the store refused rows that would leave less than a quarter of the reserve. The test passes, but a write of 2,600 rows waits for ever, where it had been applied and then freed.
  With half of the reserve, which a step over two files can need, the test's own write waits. What waits is a committed entry, and the `DELETE` or `DROP` is behind it. One replica of three would be copied anew.
  But a lone worker, or a majority whose disks another program has filled, would stop where it now goes on. That is worse than this bug.

Once the room is gone, a file cannot be made smaller without writing its other rows first. So the store has to give up rows, and count on its peers for them.

**Test.** `a_store_that_has_used_up_its_reserve_is_copied_anew_once_it_would_fit_and_its_peers_are_well`, in `crates/store/tests/cluster/damage.rs`, on a simulated disk.
`a_store_that_has_used_up_its_reserve_has_the_room_that_it_foretold_once_it_is_wiped`, in `crates/store-rocks/tests/full_disk.rs`, on a real one.
`deleting_frees_a_store_that_has_used_up_its_reserve`, beside that, is expected to fail.

**Cost.** Its shards have two replicas until they have been copied.
