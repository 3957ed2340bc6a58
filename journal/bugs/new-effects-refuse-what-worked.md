# Effects refuse what worked

**Status:** open

**Found by** an independent test of the fixes of SQL.

**How it showed.** `nextval` in a `WITH` query that a subquery or two outer joins read, or in an `IN` of several columns, gets `0A000`. So does `set_config` over several rows of `pg_settings`.

**Cause,** from reading the code. The new proofs in `sql/src/bind/chain/full_reads.rs` and `session/src/effect/reliance.rs` are too narrow. These statements ran before them.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/effects_refuse_what_worked.py`, which is expected to fail.
