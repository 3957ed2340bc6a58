# A key that has been emptied waits for its old rows

**Status:** fixed

**Found by** an independent test of heavy keys.

**How it showed.** A reader gave up on a costly key, and the table was truncated. A read of that key, which now had one row, got no answer in 20 s.

**Cause.** The read joined the computation that was under way, which ended early only if nobody asked for it.

**Fix.** A computation begins again when a table beneath it is replaced, and its portions end. A key that has changed while it is computed is also tried as a light one every 2 s, which finds a key that `DELETE` has emptied.

**Cost.** Each such try reads about 8,000 rows, and they take at most a seventeenth of the time. A key that has shrunk but is still heavy waits for its old rows.

**Test.** `a_key_does_not_wait_for_rows_that_are_gone` in `crates/weir/tests/heavy_keys/owners.rs`.
