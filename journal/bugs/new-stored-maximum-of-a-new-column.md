# A view's `min` or `max` missed what its own block wrote to a new column

**Status:** fixed

**How it showed.** One block added a column with the default 7, set it to at most 6 in every row, and made a view of its maximum. The view said 7, and went on saying so.
Views that grouped or filtered by the column were wrong in the same way. It came with the second fix of [4.18](4.18-failed-migrations-use-up-columns.md), and an independent audit found it.

**Cause.** The block's rows are committed with the publication, and its stored tables have been built by then. When a row that held a maximum changes, the next is sought under the snapshot's catalog, with the block's rows laid over it.
There the column is still an unpublished place, so its values were dropped from those rows.

**Fix.** That search sees the rows as the log will: a column that the commit publishes keeps its value in the place that was declared for it (`fit_to_places` in `exec/src/overlay.rs`).

**Test.** `stored_tables_find_what_their_own_block_wrote_to_a_new_column` in `crates/weir/tests/migrations/places.rs`.

**Cost.** None.
