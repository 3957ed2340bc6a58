# Automatic savepoints fail a long transaction

**Status:** open

**Found by** an independent test of drivers.

**How it showed.** With pgjdbc's `autosave=always`, an import of 5,000 rows got `54000`. PostgreSQL commits it.

**Cause.** The driver makes a savepoint before each statement, and releases none. `MAX_SAVEPOINTS` is 4,096, though each is charged to the memory budget too.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/savepoints_fail_a_long_transaction.py`, which is expected to fail.
