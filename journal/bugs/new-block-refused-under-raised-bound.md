# Without the voters, a raised staleness bound serves lone reads but not blocks

**Status:** open

**How it showed.** With `weir.max_staleness` at an hour and the voters down, a read was answered. The same read after `BEGIN READ ONLY` got `57P03`.

**Cause.** A block takes its snapshot at the log's latest position, whatever the bound.

**Fix.** None has been tried yet. A block that is read-only could take its snapshot as a lone read chooses its floor.

**Test.** Expected to fail: `tests/known-bugs/block_refused_under_raised_bound.py`.
