# 10.7 A plain view called a function with its maker's `search_path`

**Status:** fixed

**Found by** an independent test of the answers.

**How it showed.** With a schema for each tenant, one shared view over a function with a quoted body gave every tenant the rows of the tenant that was on the path when the view was made. A default that called such a function drew from that tenant's sequence.

**Cause.** A definition kept what the names in each inlined body first meant, and statements used its stored plan.

**Fix.** A plain view or a default that has such a body, or is above one, is bound again for each statement's path (`sql/src/bind/local.rs`). A materialized view resolves the names once, by its maker's path. The reader needs [its own rights](new-quoted-body-borrows-the-owners-rights.md) on all that the bodies read. Otherwise it could choose any table by its path, and read that by the view owner's rights. A path that leads back to the view gets `54001`.

**Test.** The end of `tests/sql/routines.slt`, and `what_a_reader_puts_on_the_path_of_a_view_is_read_by_its_own_rights` in `crates/weir/tests/security.rs`.

**Cost.** Binding such a statement binds the view too. As in PostgreSQL, a reader whose path lacks a name gets an error.
