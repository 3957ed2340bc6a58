# ORDER BY id FOR UPDATE deadlocked

**Status:** fixed

**Found by** an independent test of the locks. Transactions that locked in one order got `40P01`.

**Cause.** A statement's locks were sorted by their hashes.

**Fix.** They are taken in the order in which the statement came to its rows, each row before its other keys, and parents last. Where SQL gives no order, it is that of the primary keys.

**Cost.** Statements that insert the same keys in opposite orders can now deadlock, as in PostgreSQL.

**Test.** `rows_are_locked_in_the_order_that_the_statement_gives` in `crates/weir/tests/sessions/locks/order.rs`.
