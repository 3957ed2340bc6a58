# 12.8 A dropped role's view had a superuser's rights

**Status:** fixed

**Found by** an independent test of the privileges.

**How it showed.** A role made a view while its `DROP ROLE` was uncommitted. Both committed.

**Cause.** The two changes were not known to conflict, and a view with no owner was not checked.

**Fix.** They conflict. A dropped superuser's objects are given to `weir` in the same statement, and no new catalog may lack an owner. [What 0.2 has left is mended](../checking-catalogs.md#missing-owners) in the background.

**Test.** `crates/weir/tests/sessions/privileges.rs`, `a_role_is_not_dropped_beside_a_change_that_makes_it_an_owner` and `what_the_last_release_left_without_an_owner_gets_one`.

**Cost.** A view of a superuser that 0.2 dropped loses its grants, if plain roles may create in its schema.
