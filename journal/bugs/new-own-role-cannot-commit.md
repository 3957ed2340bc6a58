# A transaction could not commit DDL that it ran as a role of its own making

**Status:** fixed

**Found by** an independent test of the privileges.

**How it showed.** `COMMIT` got `42501`.

**Cause.** The commit checked each DDL statement again in the latest catalog, which lacked the role and its grants.

**Fix.** It checks again only those that were allowed without the transaction's own changes. Every statement was checked when it ran.

**Test.** `crates/weir/tests/sessions/privileges.rs`, `a_transaction_can_commit_what_it_did_by_roles_and_grants_of_its_own`.
