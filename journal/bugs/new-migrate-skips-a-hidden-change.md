# `weir migrate` can skip a query that changes something

**Status:** open

**Found by** an independent test of the operator's tools. `001/up.sql` is `SELECT draw_a();`, and `002/up.sql` is `SELECT draw_b(); SELECT draw_a();`. Each function draws from a sequence. For the second file, `weir migrate` prints both queries as run, and runs neither.

**Cause.** The checksum of a query that proves to be a change leaves out the queries before it (`migrate/checksums.rs`), so the first file's row matches at the second statement. The runner then takes the first as done, though it has no row.

**Fix.** None has been tried. The runner could refuse a file in which such a query has no row of its own.

**Test.** `tests/known-bugs/migrate_skips_a_hidden_change.py`, which is expected to fail.
