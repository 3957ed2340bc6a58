# A default that an open transaction took can still be lost when its column is copied and dropped

**Status:** open

**How it showed.** An independent audit found three ways in which a row commits whose default, serial or identity is not in the column's successor.

- The column is renamed and copied into one that was there already. The writer's snapshot is from before the rename, and a savepoint or a read of `pg_catalog` holds it there.
- The column is renamed, copied to a new one of another name, and dropped, before such a writer commits.
- Any open insert takes the default, and a new column is added, filled and the old one dropped, with no rename.

**Cause.** `renamed_destinations` compares only the writer's catalog with the latest. It refuses a default only if the column has a successor that it can recognize, and a drop hides a rename.

**Fix.** None yet. Refusing every default that was taken before a rename mended the first, but failed a valid write under faults (`simulate 11`), and was undone.
Left to try: keep in the catalog where a column was last renamed, and refuse only if the table has been read by a write since. A `DROP COLUMN` could wait for those who took its default.

**Test.** `tests/known-bugs/default_left_behind_by_a_copy.py` and `default_lost_with_renamed_and_dropped_column.py`, which are expected to fail. The third way has no script.
