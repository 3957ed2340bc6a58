# A role with no privileges but to write could hold up every change of the schema

**Status:** fixed

**How it showed.** In one block it set its own password, went on after an error, wrote a row and fell idle. Every `CREATE TABLE` then waited without end,
and so did the `REVOKE` of its own rights. An independent audit found it.

**Cause.** A change waits for a writer that has DDL and relies on what it alters. A password is DDL, and an error relies on the whole schema.

**Fix.** Only a superuser's DDL is waited for. Another role's block gets `40001` instead.

**Test.** `crates/weir/tests/migrations/waits.rs`: `a_role_holds_up_no_change_by_setting_its_own_password`.
