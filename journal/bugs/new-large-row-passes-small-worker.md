# Rows within the limit on a transaction took a small worker past `--memory`

**Status:** fixed, partly by a lower limit on one row

**How it showed.** Through a gateway of 1 GiB, rows of 18 MiB were loaded, read and deleted in turn. A worker of 128 MiB, whose limit is 19 MiB, peaked at 248 MiB. It could not read such a row either, and
sometimes failed its `DELETE` with `53200`. At 256 MiB, 200 readers of rows of 3.2 MB took their gateway to 552 MiB.

**Cause.** A row is never split, and is held in many places at once.

- RocksDB has a block of each file in memory while it reads or compacts, and a large row is a block. With all other copies gone, a dozen rows of 18 MiB still took workers to 240 MiB with no client reading them.
- A page has at least one row. Nothing counted it until its reader's next slice, and one read could ask every shard for one.
- Frames copied the rows of loads and repairs, and the allocator kept what had been freed ([as on voters](new-large-write-passes-voters-memory.md)).

**Fix.** A replica withholds a page with a large row until its reader has taken a turn at the room for those (`store/src/large_pages.rs`). A read leases the pages that it has gathered, ends early if they are many, and merges the first rows of
shards as they come (`store/src/fetch/`). They stay on a lease while it waits for its slice. Before the engine takes a very large value, it gives flushes and compactions a second to catch up. A replica that is too small for a row leaves it to another.

For the first cause, one row is limited to a twentieth of what the smallest worker has beyond 32 MiB (`log/src/size.rs`). Beyond that a write or a load gets `54000` before it commits, at once and alone: such an error used to be retried for 10 s, and then given to every write in the same line. A larger row that is there already can be read, deleted,
and updated if it does not grow, but may take a small worker that joins past its memory. To keep the old limit the engine would have to store a row in pieces: RocksDB's blob files do not apply to the sorted files that large entries are written as.

**Test.** `weir/tests/memory.rs`: `the_smallest_worker_sets_the_limit_on_a_row_but_strands_none`, `large_pages_wait_for_room_and_give_the_same_answers`, and `the_largest_row_key_and_transaction_survive_a_restart_a_lost_disk_and_a_restore`.

**Cost.** A row may take 4.8 MiB on workers of 128 MiB, 11.2 at 256, 24 at 512 and 49.6 at 1 GiB, where it could take up to four times that. Nothing changes at the default. A row of over about a 400th of `--memory` is read twice for each use, and its readers take turns.
A request for a page has a new field.
