# `weir migrate` sends a large `COPY` twice

**Status:** open

**Found by** an independent test of the operator's tools. The rows are loaded once, but their serial ids start after those of the first try.

**Cause.** It learns that a `COPY` is staged only when the row for its history is refused after it. It rolls back and loads again, but sequences do not go back. A large `UPDATE` that calls `nextval` does likewise.

**To try.** Let a load commit together with a small write. Not attempted.

**Expected failure.** `tests/known-bugs/migrate_shifts_serials_of_a_large_copy.py`.
