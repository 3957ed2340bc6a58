# A worker that was cut off answered questions by its old schema

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** `has_table_privilege`, `to_regclass` and `enum_range` missed a migration that had returned, if their query named no table. A cached sequence gave a value after its `REVOKE`.

**Cause.** Only a read of rows made the worker prove that it had the latest schema.

**Fix.** A query that asks about the schema, or names a user's type or function, first waits for news of it. So do a plain role's draws, signals, `SET ROLE` and `EXPLAIN`.

**Cost.** Those wait or fail on such a worker. `SELECT 1` still answers.

**Test.** `a_worker_that_is_cut_off_answers_no_question_by_its_old_schema` in `crates/weir/tests/partitions.rs`.
