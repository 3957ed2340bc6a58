# A reference with trailing spaces was said to break its foreign key

**Status:** fixed

**Found by.** An independent test of the locks left it as a lead. The same statements on PostgreSQL confirmed it.

**How it showed.** A `varchar` of `'a  '` that refers to a `char(4)` of `'a'` got `23503`. PostgreSQL accepts it.

**Cause.** Keys are compared by their bytes, and `character` is held without its padding.

**Fix.** Weir never claimed to take such a value, but it must not say that the parent is missing. It refuses the value with `0A000` (`exec/src/violation.rs`). To accept it, the child's index, the locks and staged loads would all need a trimmed key. To refuse the foreign key itself would break schemas that work.

**Test.** `tests/sql/constraints.slt`, "A trailing space does not count".

**Cost.** Such a value gets `0A000` even if it has no parent.
