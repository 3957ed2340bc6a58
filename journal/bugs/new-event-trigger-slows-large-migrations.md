# Weir's event trigger made a migration of many tables quadratic

**Status:** fixed

**Found by** an independent test of following. It came with the fix of [K31](K31-following-can-harm-the-upstream.md), and was never released.

**How it showed.** One transaction that added a column to each of 800 tables held their locks for 30 s.

**Cause.** After each statement, the trigger examined every table that the transaction had locked so far.

**Fix.** It examines the statement's own tables and their partitions. A second event trigger, on `sql_drop`, names the tables that a `DROP` has touched.

**Test.** `crates/weir/tests/upstream/replica_identities.rs`: `a_statement_costs_no_more_for_the_tables_that_its_transaction_has_altered`.
