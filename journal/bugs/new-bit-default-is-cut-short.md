# A function's default of type `bit(3)` is cut to one bit

**Status:** open

**Found by** an independent test of SQL.

**Cause.** Probably a cast to bare `bit` when the default is bound.

**To try.** Cast to the type without a length. Not attempted.

**Expected failure.** `tests/known-bugs/bit_default_is_cut_short.py`.
