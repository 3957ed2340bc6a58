# `weir salvage` missed the last rows, and exited with 0

**Status:** fixed

**Found by** an independent test of the manual's caveats. A worker got SIGTERM after it had lost its links, or its last flush failed. `weir salvage` printed 1 row of 101, and the recipe's next step was `TRUNCATE`.

**Cause.** It took the record of a clean stop for proof that the store had every write. That record is written by any worker that was ever in touch.

**Fix.** A worker that stops asks the log for its last position, waits for it, and writes it to `log-at-stop` with the time (`weir/src/salvage/last_stop.rs`). Salvage refuses a store that is before that position or has no such file, and prints the time up to which its rows go. With `--crashed` it prints the rows, and fails.

**Cost.** One request and one small file at each stop. The request runs beside the hand-over, and has the same limit of 2 s. A folder that an earlier release stopped needs `--crashed`, or a start and a stop.

**Test.** `a_store_is_refused_if_its_worker_was_out_of_touch_or_did_not_save_it`, in `crates/weir/tests/disks/lost_chunks/salvage.rs`.
