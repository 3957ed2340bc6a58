# A copy of an abandoned index could lack rows, and its mark too

**Status:** fixed

**Found by** reading the fix of [a costly index](new-costly-index-stops-every-table.md). It was not seen on real processes.

**How it would show.** Until the index had been replaced, a view read at a new or rewritten replica would miss rows of a large write.

**Cause.** Each replica decides for itself whether to give an index up, and puts its mark before the shard's first row. A copy takes each page from any replica.
So it could take the first page from one with no mark, and later pages from one that had stopped partway.

**Fix.** No page is read from a shard of an index that has a mark, or cannot be read where that would be (`crates/store/src/abandoned.rs`). A copy turns to another replica, or fills the index by a backfill.

**Cost.** A damaged store is not rewritten while every replica has given up one of its indexes. Pages of computed indexes take one more lookup.

**Test.** `no_page_of_an_abandoned_index_is_copied` in `crates/store/src/writer/tests.rs`.
