# A watch sent another column's values after its table was rebuilt

**Status:** fixed, before any release had it

**Found by** an independent test of the clients.

**How it showed.** One transaction replaced a table by a copy without the watched column. The watch went on, with the next column's values under the old name.

**Cause.** [12.20's fix](12.20-rename-ends-a-watch.md) matched columns by number, also in a table with a new id.

**Fix.** Numbers are trusted only within one id. Across ids a column is matched by the name that it had just before.

**Cost.** A watch ends with `42703` if one transaction both renames its column and rewrites the table.

**Test.** `crates/weir/tests/sessions/watches.rs`, `a_watch_takes_no_other_column_for_one_that_a_rebuilt_table_lacks`.
