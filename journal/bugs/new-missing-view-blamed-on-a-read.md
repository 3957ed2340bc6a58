# A read of the catalog got `42P01` for a view that it did not name

**Status:** fixed

**How it showed.** The test of histories found it (seed 931623). A block read a view that had been dropped since its snapshot, made a table, and then read `pg_class`. That read got `42P01` for the view.

**Cause.** Such a block [may only read](new-old-query-after-its-replacement.md). Once it had run DDL, the error went to its next statement, whatever that was.

**Fix.** The error goes to a statement that names the view, to one that writes rows, or to the `COMMIT` (`Session::check_views_remain`).

**Test.** `crates/weir/tests/migrations/order.rs`: `a_block_that_has_come_to_a_view_after_it_had_gone_can_only_read`.
