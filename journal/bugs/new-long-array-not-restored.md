# A row with a very long array could not be restored into nodes of the same size

**Status:** fixed

**How it showed.** On workers of 256 MiB, an independent audit wrote the longest arrays that it could, of about a million elements. For eleven types of thirteen the restore got `53200`, and for `character(32)[]` the backup did.

**Cause.** An element takes 24 bytes to hold and as little as one to store, so it is memory that limits such a row. A restore needed more than the write:
it also held the line's buffer, a quarter of the memory for its flights, and the other rows of a batch, which was measured by its text.
And [the compact form](new-row-of-escapes-not-restored.md) was chosen by a value's size in memory, and never for intervals, timestamps, floats or UUIDs, so a line could be nine times its stored row.
With that mended, one restore in three still failed on a busy machine: a write was accepted if the memory happened to be free, which goes by the process's measured size, and so no margin was left.

**Fix.** That form is chosen by the stored size, and for arrays of those too. A `COPY` lets go of a long line once it is decoded, and ends a batch at 2 MiB of memory.
A load that has no room for a row goes on with the smallest flights (`crates/worker/src/migration/load.rs`).
And a write gets `54000` if its row takes over a fifteenth of what the smallest worker has beyond 32 MiB, in memory (`crates/log/src/size.rs`). That is a fifth of what statements share. A restore is exempt, so that older rows are not refused.

**Test.** `crates/weir/tests/memory.rs`: `the_longest_arrays_that_a_worker_accepts_are_backed_up_and_restored`, `a_row_has_a_fixed_limit_in_memory_which_binds_every_write_but_a_restore`.

**Cost.** Only Weir can read such arrays from a backup, in rows of over about 1 MiB of text. After a row that takes most of the memory, the rest of its load is sent 16 KiB at a time.
The longest array or `jsonb` that a small worker accepts is less than half what it was: 280,000 elements at 128 MiB. A longer row from before may still need more `--memory` to restore.
An `UPDATE` holds its row several times over, so on a worker of 128 MiB it can still get `53200` for a row near the limit.
