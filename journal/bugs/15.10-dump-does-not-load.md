# A dump did not load, with a function over a view or a check in another zone

**Status:** fixed

**Found by** an independent test of the operator's tools. The function was lost, or the table's rows were refused.

**Cause.** A dump refreshes materialized views last, and checking a function's body counted as reading them. A check keeps its maker's zone, and the dump did not say which.

**Fix.** Only a statement that is run needs a populated view. A dump has a check's zone in a comment, as it has a view's options.

**Cost.** PostgreSQL passes over the comment, and uses each session's zone.

**Test.** `crates/weir/tests/dumps/mod.rs`.
