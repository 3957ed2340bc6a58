# Costly keys that nobody wants block a view's other heavy keys

**Status:** open

**Found by** an independent test of heavy keys.

**How it showed.** While a new view prepared six costly keys, a key that takes milliseconds got no answer in 20 s. Keys whose readers had given up did the same.

**Cause.** Read from the code: `compute_and_keep` holds one of an index's four turns until its key is done, and turns go in order of arrival.

**Fix.** None has been tried. A key with no reader should yield its turn.

**Test.** `tests/known-bugs/costly_keys_block_the_other_keys.py`, which is expected to fail.
