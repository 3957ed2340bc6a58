# A valid `COPY` is called malformed after a migration has passed its worker

**Open.** Nothing is lost.

**Found by** [a second reading](../second-reading-of-tests.md) of deleted tests. A worker is paused for 10 s while it receives a `COPY`, and a migration replaces an `int` column by a `bigint` of that name.
The `COPY` gets `22P04`, so its client blames the data. A staged one gets `57P03` or `40001`, and is tried again.

**Cause.** `crates/session/src/load.rs` binds the statement again, and gives that code if its fields have changed.

**Fix.** None has been tried.

**Test.** Expected to fail: `such_a_refusal_tells_the_client_to_try_again`, in `crates/weir/tests/migrations/copies.rs`.
