# 10.12 Spare values of a sequence outlived their statement

**Status:** fixed

**Found by** an independent test of isolation.

**How it showed.** After `INSERT ... SELECT coalesce(id, nextval('s'))`, the transaction's next insert got an id from before another session's `nextval` or `setval`. So ids fell, or collided.

**Cause.** A statement reserves a value for each row that might draw one. Those that it did not use stayed with the transaction.

**Fix.** Each query and each write begins by dropping them.

**Test.** `crates/weir/tests/sessions/sequences.rs`, `values_that_a_statement_reserved_and_did_not_use_go_to_no_later_one`.

**Cost.** Such statements leave gaps within a transaction, as they did between transactions.
