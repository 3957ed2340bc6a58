# A join with `USING` matched other rows than the same join with `ON`

**Status:** fixed

**How it showed.** With `USING` or `NATURAL`, the `bigint` 16777217 joined the `real` 16777216, a `char` joined a `text` that had more trailing spaces, and a `varchar` missed a `char`.
An inner join of an `integer` and a `numeric(5, 2)` gave `1.00` where PostgreSQL gives `1`.

**Cause.** Both columns were converted to the type of the merged column, and then compared. That is not always the type in which `=` compares them.
And a side counted as unchanged if its conversion had nothing to compute, though its length or scale was another.

**Fix.** The columns are compared as they are. An inner join takes the right one if only that has the merged type exactly.

**Test.** `crates/sql/tests/sql/answers/joins.sql`, "USING compares its columns as = does".
