# A writer committed a replaced default, in a table that was newer than its snapshot

**Status:** fixed

**How it showed.** In an attack on [another fix](new-old-query-after-its-replacement.md), which had caused it. While a writer was open, a table was made again, and another migration stranded the writer.
The new table got a column with a default, and then another default, which did not wait. A strict read found the table empty. The writer then committed a row with the first default.
If the column was as old as the table, it got `40001` instead.

**Cause.** The writer moved on to its waypoint, and found the new table there. A change allowed for such a move only if some view or default of the writer's snapshot had been superseded. But there are other reasons to move on.

**Fix.** A change judges every stranded transaction by its waypoint as well as by its snapshot (`standing`, in `migration/writers.rs`).

**Test.** `crates/weir/tests/migrations/order.rs`: `a_new_default_waits_for_a_stranded_writer_that_would_find_its_table_at_a_waypoint`.

**Cost.** A new query or default also waits for a stranded writer if its view or table was made after the writer's snapshot, and before the migration that stranded it. In PostgreSQL that migration would have waited.
