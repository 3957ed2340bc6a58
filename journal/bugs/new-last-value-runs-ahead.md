# A sequence showed a `last_value` that nobody had drawn

**Status:** fixed

**Found by** comparing scripts of several sessions with PostgreSQL.

**How it showed.** After four quick draws, `SELECT last_value FROM s` gave 7, and the next draw was 5.

**Cause.** It showed how far the leader had reserved in the log. A busy sequence reserves up to 65,536 values ahead.

**Fix.** The worker asks the leader for no draws, and so learns which is next (`txn/src/draws.rs`). A leader that has no block yet will start after the reservation, which is then shown. Backups still save the reservation.

**Cost.** A read of sequences' values takes one more round trip to the leader.

**Test.** `sessions::locks::sequences::a_sequence_shows_the_last_value_that_was_drawn`, which runs on PostgreSQL too.
