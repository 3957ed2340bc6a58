# A follower ignored row security

**Status:** fixed

**Found by** an independent test of the caveats in the manual. A role with a grant read everyone's rows.

**Cause.** Policies counted only as a loss of the cutover.

**Fix.** The table is marked, in step with its rows, and `Catalog::allows` refuses every role that the policies would bind. So views, watches and `COPY` obey it. The mark survives a backup. `DISABLE ROW LEVEL SECURITY` gives it up.

**Cost.** Roles that read such a table get `42501` from format 5 on.

**Test.** `a_table_with_row_security_is_refused_to_the_roles_that_it_would_bind` in `crates/weir/tests/upstream/meaning.rs`.
