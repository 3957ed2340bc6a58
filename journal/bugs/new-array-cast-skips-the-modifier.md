# A cast from a string to an array skipped the modifier of its elements

**Status:** fixed

**How it showed.** In an independent audit, a column of `numeric(40, 20)[]` came back from a backup with other digits. Its rows had been written with `$1::text::numeric(40, 20)[]`.
`'{1.239,1000}'::text::numeric(4, 2)[]` was neither rounded nor refused, and `varchar(2)[]` and `character(2)[]` took strings of any length. A table that held such a value could not be restored.

**Cause.** The cast read the string as the type without its modifier, and then applied the modifier to the whole value, which does nothing to an array. A column of the same type does not apply it again.

**Fix.** The cast converts each element (`parse` in `crates/expr/src/cast.rs`).

**Test.** `tests/sql/types.slt`, the table `fitted`.

**Cost.** None. Values that were stored that way stay as they are. `UPDATE t SET c = c::text::numeric(4, 2)[]` mends them, or names the ones that do not fit.
