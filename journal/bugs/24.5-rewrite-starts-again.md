# A load of another table, a temporary view or a learned read started a rewrite again

**Status:** fixed

**Found by** an independent test of migrations. The rewrite threw each finished copy away, or got `40001` in a transaction.

**Cause.** Its edits were bound before the copy, and any change that met them failed it.

**Fix.** The statement is applied again to the latest catalog, with the ids that its copy has. The copy is kept if the new table, its indexes and its rows' expressions come out the same. Reads that were learned meanwhile are forgotten.

**Test.** `a_rewrite_copies_once_beside_other_changes_of_the_schema`, in `crates/weir/tests/migrations/kept_work.rs`.

**Cost.** The views above the table are planned again while writers wait, if the schema has changed in a way that meets the statement.
