# Three transactions that altered one table aborted each other in turn

**Status:** fixed

**Found by** an independent record of requests. Batches did so for ever.

**Cause.** A commit gives up its lock when it declares its migration. The next in line took that lock, and kept it while it waited for the migration, which needed it to be published.

**Fix.** One that gets its locks and then finds a migration in its way gives them back (`jobs/src/staging.rs`).

**Test.** `migrations_of_one_table_take_turns` in `crates/weir/tests/migrations/deadlocks.rs`.
