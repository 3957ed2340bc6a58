# `pg_has_role` froze the worker of a member of many roles

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** With 2,500 memberships one call took ten seconds, and every statement of that role was slow.

**Cause.** Each role that was found was searched for in a list, and the function did all that again for every role there is.

**Fix.** The roles that have been found are a set, which the function computes once.

**Cost.** None.

**Test.** `a_member_of_very_many_roles_finds_each_once` in `crates/plan/src/role/mod.rs`, which the old search would take minutes over.
