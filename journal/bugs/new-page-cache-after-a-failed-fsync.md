# A restarted voter trusted its page cache after a failed fsync

**Status:** fixed

**How it showed.** It was found by reading, and then simulated. It was not tried on a failing device.

**Cause.** A voter stops when an fsync fails. Linux may then keep the pages readable and count them as written. The restarted voter read those records, synced the file to no effect, and went on after them.
A later power loss left a hole before acknowledged entries.

**Fix.** Each start writes the last append again, in place and with the same bytes, and syncs it.
To cut that append off would be wrong, since it may have been acknowledged. To drop the cache and read again is only advice to the kernel.
The store needs nothing of the kind: RocksDB lists a table only after its fsync has succeeded, and writes a new manifest at each start.

**Test.** `what_a_restart_finds_after_a_failed_sync_outlasts_a_power_loss` in `crates/log/src/voter/tests.rs`.

**Cost.** On a file system that copies on write, a voter needs room for that append to start.
