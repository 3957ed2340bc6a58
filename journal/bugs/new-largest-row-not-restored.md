# The largest row that small nodes accept cannot be restored into nodes of that size

**Status:** open

**How it showed.** On nodes of 256 MiB a row of 35 to 38 MiB is inserted and backed up, and its restore fails with `53200`. Nothing is lost: the backup is whole, and needs workers with more `--memory`.

**Cause.** Read from the code: `INSERT` leases such a row about twice. `COPY` leases the line and the row, and a staged load takes up to a quarter of what is free for its flights besides (`worker/src/migration/load.rs`).

**Fix.** None yet. Either a load gives up its flights' room to a long line, or a write is refused a row that a load could not take.

**Test.** Expected to fail: `tests/known-bugs/largest_row_not_restored.py`.
