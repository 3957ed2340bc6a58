# A row with a very long array could not be restored into nodes of the same size

**Status:** fixed

**How it showed.** On workers of 256 MiB, an independent audit wrote the longest arrays that it could, of about a million elements. For eleven types of thirteen the restore got `53200`, and for `character(32)[]` the backup did.

**Cause.** An element takes 24 bytes to hold and as little as one to store, so it is memory that limits such a row. A restore needed more than the write:
it also held the line's buffer, a quarter of the memory for its flights, and the other rows of a batch, which was measured by its text.
And [the compact form](new-row-of-escapes-not-restored.md) was chosen by a value's size in memory, and never for intervals, timestamps, floats or UUIDs, so a line could be nine times its stored row.

**Fix.** That form is chosen by the stored size, and for arrays of those too. A `COPY` lets go of a long line once it is decoded, and ends a batch at 2 MiB of memory.
A load that has no room for a row goes on with the smallest flights (`crates/worker/src/migration/load.rs`).

**Test.** `crates/weir/tests/memory.rs`: `the_longest_arrays_that_a_worker_accepts_are_backed_up_and_restored`.

**Cost.** Only Weir can read such arrays from a backup, in rows of over about 1 MiB of text. After a row that takes most of the memory, the rest of its load is sent 16 KiB at a time.
