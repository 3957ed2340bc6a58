# The idle timeout ended a connection that fetched a result in parts

**Status:** fixed

**Found by** an independent test of the drivers. With `idle_in_transaction_session_timeout`, pg-cursor and postgres.js got `25P03` between two parts, with no `BEGIN`.

**Cause.** The limit applied to every wait for input while a batch was open.

**Fix.** As in PostgreSQL, it applies only from a ReadyForQuery in a block to the next message.

**Cost.** It no longer ends a client that stalls in the middle of a batch. PostgreSQL's does not either.

**Test.** `a_client_is_idle_in_a_transaction_only_between_its_batches` in `crates/weir/tests/sessions/drivers.rs`.
