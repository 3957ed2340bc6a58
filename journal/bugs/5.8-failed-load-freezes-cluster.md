# 5.8 A `COPY` that was too large for the disks froze the cluster after it had failed

**Status:** fixed. The rule for ordinary writes has since been replaced: see [a write that is larger than the disks](new-write-larger-than-the-disks.md).

**How it showed.** The `COPY` was cancelled, but every worker stayed full, and no table could be read or written.

**Cause.** The write of staged rows waited for space under the writer's lock, so the abort that would have deleted them was never applied.
Nothing kept room in reserve.

**Fix.** A replica refuses staged rows unless its disk has room for a second copy of all that is staged, and a reserve. If that leaves a
shard without a majority, the load fails with `53100`. Ordinary writes could fill the disks in the same way, so the log records who is down
to the reserve, and once that is every live replica of some shard, gateways refuse writes that add to it. Backfills and copies wait.
RocksDB, for its part, would not compact after a full disk without room for twice the input, and so never freed a dropped table; nor would
it write again without room for a whole memtable. The engine now paces compactions, and resumes writes, itself.

**Test.** `crates/weir/tests/disks.rs`: `a_load_that_is_too_large_for_the_disks_fails_and_harms_nothing`,
`a_disk_that_inserts_have_filled_is_freed_by_dropping_the_table`.

**Cost.** The reply to a flight of staged rows has changed, and so has the placement. The last 16 to 256 MiB of a disk take no new rows.
While one shard has no room, no shard takes any.
