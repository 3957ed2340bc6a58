# 2.25 A change of a column silently weakened a constraint

**Status:** fixed

**How it showed.** A check on `to_jsonb(t)` missed a new column, and went with any dropped one. After `real` became `float8`, a unique index `WHERE rate = '0.1'` admitted a duplicate,
and `DEFAULT '0.1'` gave another number.

**Cause.** Only views were asked whether they take the whole row. And the kept text was typed again, so a bare constant took the new type.

**Fix.** Adding, dropping or renaming a column is refused while a check or a predicate takes the whole row. Widening a `real` is refused if a constant of one would change.
A default that is a bare string is kept as a `real`, as in PostgreSQL.

**Test.** `crates/sql/tests/sql/definitions.rs`: `columns_do_not_change_beneath_a_constraint_on_the_whole_row`, `a_real_column_is_not_widened_if_that_changes_the_constants_beside_it`; `crates/sql/tests/sql/answers/definitions.sql`.
