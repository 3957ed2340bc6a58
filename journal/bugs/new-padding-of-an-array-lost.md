# A window function or `nullif` dropped the padding of a `character` array

**Status:** fixed

**How it showed.** An independent audit compared expressions with PostgreSQL's. `first_value`, `lag` and `lead` of a `char(3)[]` gave `{a}` for `{"a  "}`. So did `nullif` of a `character[]` of no one length.

**Cause.** A `character(n)` is held without its padding, which its type puts back. The window kept the length of a single value's type, but not of an array's. `nullif` likewise gave back the array that it had trimmed to compare.

**Fix.** Both treat an array as they do its elements (`crates/sql/src/bind/window.rs`, `null_if` in `crates/expr/src/resolve/mod.rs`).

**Test.** `tests/sql/types.slt`, the table `padded_lists`.

**Cost.** `nullif` of a computed `character[]` of no one length gets `0A000`, as that of a single such value does. A view that was made before keeps its old plan until it is replaced.
