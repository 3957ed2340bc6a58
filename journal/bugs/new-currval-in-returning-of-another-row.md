# `currval` in `RETURNING` or `ON CONFLICT` could still be another row's

**Status:** fixed

**How it showed.** `INSERT INTO t (x) SELECT nextval('s') FROM ... RETURNING currval('s')` gave the last value for every row, if `t` also had a serial column.
So did a `currval` in `ON CONFLICT DO UPDATE`, which stored it, and one in `RETURNING` when that or `ON CONFLICT` called `nextval`.

**Cause.** The fix of 2.29 read `currval` in a projection of its own. The one beneath, which draws the serial, did not know of it, and gathered its input.
Conflicts and `RETURNING` are computed after all rows.

**Fix.** `currval` is read in the projection that draws last. The other forms are refused with `0A000` when there may be several rows.

**Test.** `tests/sql/volatile.slt`, "Where it would be another row's, currval is refused", and the case before it.

**Cost.** Those forms are refused even if `currval` and `nextval` name different sequences.
