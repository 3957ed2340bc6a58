# 2.6 A literal kept the type that it had under a view that had just been replaced

**Status:** fixed

**How it showed.** A simple query of a view gave rows of neither the old nor the new one, or `42883`, or a panic.

**Cause.** Its literals were lifted into parameters and parsed by one binding, and then run by another.

**Fix.** The values and the statement come from one binding. Its parameters are *open*: a catalog that gives them other types
outdates it, and the client's own text is run instead. The reads that each thread keeps ready now last for one catalog, since a
session could carry one over with its old types.

**Test.** `crates/weir/tests/sessions/bindings.rs`, `literals_and_cursors_go_by_the_view_that_is_read`
