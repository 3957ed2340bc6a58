# `weir migrate` runs a `SELECT` of a function again, although it changes a sequence

**Status:** open

**Found by** an independent test of the operator's tools.

**How it shows.** If such a `SELECT` follows a file's last recorded change, each run of the file moves the sequence.

**Cause.** `crates/sql/src/script/kind.rs` tells a read by its words, and knows only `setval`, `nextval` and `pg_notify`.

**To try.** Ask the server whether the bound statement has effects. Not attempted.

**Expected failure.** `tests/known-bugs/migrate_repeats_a_function.py`.
