# A statement that was described before it was bound got `0A000` from a concurrent migration

**Status:** fixed

**How it showed.** The test of histories sent Parse, Describe, Bind, Execute and Sync together for an `INSERT ... RETURNING *`, beside an `ALTER COLUMN ... TYPE`. It got "cached plan must not change result type",
though it had prepared nothing. Drivers that leave the types of parameters to the server use that order.

**Cause.** The fix of [4.1](4.1-returning-star-and-add-column.md) held back the answer to a Describe only if that followed the Bind.

**Fix.** It is held back in either order, and the answer to the Bind waits behind it.

**Test.** `crates/weir/tests/sessions/bindings.rs`, `so_does_a_statement_that_is_described_before_it_is_bound`

**Cost.** A client that sends such a Describe with neither Flush nor Sync waits for its answer, as with PostgreSQL.
