# A block that dropped a constraint and added it again lost to any write of its table

**Status:** fixed

**How it showed.** Knex changes a column by `DROP NOT NULL`, `TYPE` and `SET NOT NULL`, and Rails gives a foreign key another action by dropping it and adding it. In a block, on a table that was being written, the `COMMIT` got `40001`.

**Cause.** A constraint that a statement adds is left for the migration to check. If the migration then adds no such rule, the constraint is taken to have been removed again, and its tables count as read.
A rule that the schema had before the transaction is not added by the migration either.

**Fix.** Such a rule needs no check beyond its statement's (`impose` in `worker/src/migration/staging.rs`). Every other writer has been held to it all along. If somebody else drops it too, the two changes of the table conflict.

**Test.** `a_constraint_that_a_block_drops_and_adds_again_conflicts_with_no_write` in `crates/weir/tests/migrations/commits.rs`, and the series of migrations in `make test-drivers`.

**Cost.** None.
