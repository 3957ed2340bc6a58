# One cold read of a join took a worker to six times `--memory`

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** A thousand comments referred to three stories of 2 MB, and the view computed with both.

**Cause.** An upquery joined, projected and grouped 1,024 rows at a time, whatever their size.

**Fix.** A batch also ends by the bytes of its rows and the fuel of their expressions (`crates/dataflow/src/upquery/allowance.rs`).

**Test.** `crates/weir/tests/memory.rs`, `an_upquery_of_rows_that_share_a_wide_partner_stays_within_memory`.
