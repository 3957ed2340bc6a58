# A valid `COPY` is called malformed after a migration has passed its worker

**Status:** fixed

**Found by** [a second reading](../second-reading-of-tests.md) of deleted tests. A worker is paused for 10 s while it receives a `COPY`, and a migration replaces an `int` column by a `bigint` of that name.
The `COPY` gets `22P04`, so its client blames the data. A staged one gets `57P03` or `40001`, and is tried again.

**Cause.** `crates/session/src/load.rs` binds the statement again, and gave that code if its fields had changed.

**Fix.** It gets `57P03`, at no cost.

**Test.** `rows_that_a_paused_worker_was_receiving_are_refused_or_go_to_the_new_column`, in `crates/weir/tests/migrations/copies.rs`.
