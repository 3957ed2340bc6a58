# `lastval()` gave a value of a sequence that was gone

**Status:** fixed

**How it showed.** After `DROP SEQUENCE`, or a rollback of the sequence's creation, `lastval()` still gave its last value. PostgreSQL gives `55000`.

**Cause.** `currval` names its sequence, so the binder finds that it is gone. `lastval` names none, and nothing looked.

**Fix.** It goes by the last sequence only while the catalog has that (`exec/src/effects.rs`).

**Test.** `tests/sql/volatile.slt`, "The last value goes with its sequence".

**Cost.** None.
