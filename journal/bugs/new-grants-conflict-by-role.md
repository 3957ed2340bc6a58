# Transactions that granted to one role failed each other

**Status:** fixed

**Found by** an independent test of the privileges.

**How it showed.** With default privileges, two that made unrelated temporary tables were enough for a `40001`.

**Cause.** Grants are stored in the grantee, and a change claimed the whole role.

**Fix.** It claims the role's grants on each object, and they are merged when its draft moves on. A declared migration cannot merge, so others still wait for it.

**Test.** `crates/weir/tests/sessions/privileges.rs`, `transactions_that_grant_on_different_tables_to_one_role_both_commit`.
