# A `WITH RECURSIVE` of deep queries stopped its worker

**Status:** fixed

**Found by** trying about 75 kinds of deep and long statements.

**How it showed.** Fifteen queries of 980 terms, each of which named the next, overflowed the stack. Any role could send them.

**Cause.** The depth of each syntax tree was bounded. But the binder enters a later query from deep within the one that names it, so their depths add up.

**Fix.** The binder measures its stack at each expression and query, as PostgreSQL does, and gives `54001` past half of it.

**Test.** `deep_queries_that_name_each_other_are_refused`, in `crates/weir/tests/limits.rs`.

**Cost.** None.
