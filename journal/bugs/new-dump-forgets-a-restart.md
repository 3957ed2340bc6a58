# `pg_dump` forgot where a sequence was to restart

**Status:** fixed

**Found by** an independent test of the locks.

**How it showed.** After `setval(s, 1000, false)` or `RESTART WITH 1000`, and before the next draw, `SELECT last_value FROM s` gave the sequence's start. `pg_dump` saved that, and the restored table drew its ids again from 1. `weir backup` was not affected.

**Cause.** The sequence's row was made of `pg_sequences.last_value`, which is NULL until a draw.

**Fix.** That table has a hidden column with the value itself (`sql/src/bind/system.rs`).

**Cost.** None.

**Test.** `sessions::locks::sequences::a_sequence_shows_where_it_is_to_restart`, which runs on PostgreSQL too.
