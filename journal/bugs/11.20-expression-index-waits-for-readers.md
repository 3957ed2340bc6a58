# An index on an expression copies its table, and waits for every reader

**Status:** open

**Found by** an independent test of migrations.

**Cause.** The expression becomes a hidden generated column, and adding that rewrites the table.

**To try.** Build it as a [computed index](../computed-indexes.md), as views' indexes are. Those cannot yet be unique, nor fail a write. Not attempted.

**Expected failure.** `tests/known-bugs/expression_index_waits_for_readers.py`.
