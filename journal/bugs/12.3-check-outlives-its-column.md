# 12.3 A check outlived its column, and `LIKE` then killed the worker

**Status:** fixed

**Found by** an independent test of the guards.

**How it showed.** A check passed a column to a function that ignored it, and survived `DROP COLUMN`. Once the function was replaced, it read the dropped column. Indexes and generated columns did the same.

**Cause.** Dependence on a column was read off the bound expression, from which inlining and folding had removed it.

**Fix.** The definition's text is bound again without that column's name, and depends on it if that makes a difference. A new catalog may read no dropped column. `LIKE` of a table that 0.2 has left so gets `42703`.

**Test.** `crates/sql/tests/sql/integrity.rs`, `what_names_a_column_goes_with_it_even_if_its_value_is_ignored`.
