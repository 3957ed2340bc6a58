# 13.15 Anything that the slot could not decode stopped all tables for good

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** One byte that was not UTF-8, in a `SQL_ASCII` database, did so even once its row was deleted.

**Cause.** Only one code of error led to a new slot. Any other was tried again at the same place.

**Fix.** Any error of the stream that ends two terms at one position gives up the slot. The new copy stops only the table at fault. A `SQL_ASCII`
server is asked for its bytes as they are, so it needs no new slot at all.

**Cost.** All tables are unreadable during that copy. If new slots keep failing, the pause between them doubles up to ten minutes.

**Test.** `crates/weir/tests/upstream/failures.rs`: `a_slot_that_cannot_get_past_a_change_is_replaced` and
`a_byte_that_is_not_utf8_stops_only_its_own_table`.
