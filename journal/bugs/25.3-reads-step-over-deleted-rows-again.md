# Every read stepped over the rows that had left the front of an order

**Status:** fixed

**Found by** an independent test of queues and overload.

**How it showed.** After one `UPDATE` had closed 1.5 million polls, a view of the next ten failed with `57P03` for as long as the history kept the old rows.

**Cause.** A run of deleted keys was remembered only if a read on a serving thread gave up in it, and a range with no key is never read there. Nor could a read end within a run.

**Fix.** Any read that meets 256 deleted keys in a row goes on [in slices](../ending-among-deleted-keys.md), and remembers the runs in them. A range that has found no row after 4 MiB tells its asker that it has made progress, and goes on from there when it is asked again.

**Cost.** The first read of a long run takes several round trips, and each replica that is asked steps over it once. A read by RocksDB's iterators copies each key once more. More runs are remembered, and while any is, each batch of writes takes a lock.

**Test.** `every_kind_of_read_ends_among_deleted_keys_and_remembers_them` in `crates/store-rocks/tests/store.rs`.
