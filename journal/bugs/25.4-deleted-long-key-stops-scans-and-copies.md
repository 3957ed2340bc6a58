# After a long key was deleted, its shard could be neither scanned nor copied

**Status:** fixed

**Found by** an independent test of queues and overload.

**How it showed.** After a `DELETE` of one story's 32 million votes, every count of the table failed with `57P03`, and a worker that had lost its disk never got that shard back.

**Cause.** A page was bounded only by its live rows. One page had to step over the whole run, its asker gave up after 3 s, and then asked for the same page again.

**Fix.** A page of a scan, a lookup or a copy [ends among deleted keys](../ending-among-deleted-keys.md) once it has stepped over 4 MiB of them, and gives a cursor.

**Cost.** As for [25.3](25.3-reads-step-over-deleted-rows-again.md). No message has changed, since a cursor was always any key of the engine's.

**Test.** `pages_among_deleted_keys_give_exactly_the_rows` in `crates/store-rocks/tests/store.rs`.
