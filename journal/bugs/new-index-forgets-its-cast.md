# A unique index on a cast that changes no value became one on the bare column

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** An index on `(n::bigint)` took 5.2 beside 5 once `n` was `numeric`.

**Cause.** The cast binds to the column itself, so the index kept no text to bind again.

**Fix.** Such a unique index has a hidden column, as any other expression does.

**Test.** The end of `tests/sql/rewrites.slt`.

**Cost.** Making one rewrites the table. One that 0.2 made has lost its cast, and must be made again before the column's type changes.
