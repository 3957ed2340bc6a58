# A rollback to a savepoint can bring back a duplicate under a unique key that the transaction has moved past

**Status:** open

**How it showed.** A block inserted a duplicate, made a savepoint and deleted it. A unique key was added, and the block's snapshot moved on. After `ROLLBACK TO`, an upsert by that key
changed one of the two rows, and the block committed. The key holds and nothing is lost, but the insert came before the key and the upsert after it, which no serial order gives.

**Cause.** A move checks only the rows that the transaction has at that moment, and not those that a savepoint can bring back. Its commit checks what it leaves.

**Fix.** None tried. A move could check the rows of each savepoint too, and otherwise stay behind.

**Test.** Expected to fail: `tests/known-bugs/rollback_brings_back_a_duplicate.py`.
