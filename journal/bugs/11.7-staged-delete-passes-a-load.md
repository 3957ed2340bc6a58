# A staged `COPY` committed rows whose parents a staged `DELETE` had removed

**Status:** fixed

**Found by** an independent test of migrations. With the link between two workers cut for 10 s, the `DELETE` passed the lock of a `COPY` that had been checked already.

**Cause.** A replica keeps its inspection of a load true by following the log's changes. Staged changes are in no entry, and they voided only the inspections of loads into the same table.

**Fix.** They void every inspection whose rules they could break (`Manifest::may_break`).

**Cost.** A load is inspected again after a staged `UPDATE` or `DELETE` of a parent.

**Test.** `a_staged_delete_that_passes_a_silent_load_leaves_no_orphans` in `crates/weir/tests/partitions.rs`.
