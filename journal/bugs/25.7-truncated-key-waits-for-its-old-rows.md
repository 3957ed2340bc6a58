# A key that has been emptied waits for its old rows

**Status:** open

**Found by** an independent test of heavy keys.

**How it showed.** A reader gave up on a costly key, and the table was truncated. A read of that key, which now had one row, got no answer in 20 s.

**Cause.** Read from the code: the read joins the key's flight, which ends early only if nobody asks for it.

**Fix.** None has been tried. A flight should end when its tables are replaced.

**Test.** `tests/known-bugs/truncated_key_waits_for_its_old_rows.py`, which is expected to fail.
