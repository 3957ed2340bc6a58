# A backup omitted a followed table that had stopped before it was made

**Status:** fixed

**Found by** an independent test of the cutover. It exited with 0, and reads of the table got `42P01`.

**Cause.** It looked for stopped tables in Weir's catalog.

**Fix.** It goes by the subscription's list of the upstream's tables. A strict read of such a table gets `55000`.

**Cost.** It also waits for a table that is yet to be made.

**Test.** `a_backup_names_a_table_that_weir_could_not_even_make` in `crates/weir/tests/upstream/inventory.rs`.
