# 10.11 `ALTER COLUMN TYPE` changed what a check or a partial index meant

**Status:** fixed

**Found by** an independent test of changes to the schema.

**How it showed.** `CHECK (v >= '2030-01-01 12:00')` let in the first of January once `v` was a date. `WHERE v = 'main'` covered `'MAIN'` once `v` was `citext`.

**Cause.** A definition is kept as its author's text, and was bound again with the new type. Its constants then took that type. PostgreSQL keeps the casts that it first added.

**Fix.** Before the type changes, those casts are written into the text of each check, predicate and index expression that reads the column (`sql/src/bind/explicit.rs`). The new text must bind to the same expression as the old, or the change gets `0A000`.

**Test.** The end of `tests/sql/rewrites.slt`.

**Cost.** As in PostgreSQL, a change fails if no operator takes the new type and the old constant, as from `text` to an enum.

**The first fix wrote too many casts,** as an independent test of it found. It wrote Weir's own widening of an integer operand, so a check rounded a column that had become `numeric`. It ran again on the half-changed table
when one statement retyped several columns. And it gave up on an `EXTRACT`, and on a function's body. The end of `tests/sql/rewrites.slt` has those cases.
