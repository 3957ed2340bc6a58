# The limit on long numbers does not bind the build of an index

**Status:** open

**How it showed.** An index can be built over one row whose array has 600 numbers of 10,000 digits,
and a delete of the row then gets `54000`. A view grouped by an array of 50 numbers of 131,072 digits held a worker for seconds while it was built.

**Cause.** A key spells a number in decimal, which is slow. The fix of [3.2](3.2-long-keys.md) bounds that for each transaction, over all indexes, and not for a backfill.

**Fix.** None yet. If a key took a long number without spelling it, no limit would be needed.

**Test.** Expected to fail: `tests/known-bugs/long_numbers_in_later_indexes.py`.
