# A committed `GRANT` vanished if a rewrite had waited for it

**Status:** fixed

**Found by** an independent test of the privileges.

**How it showed.** Both succeeded, and the role got `42501`.

**Cause.** The rewrite had moved the table's grants to its new id before that one committed, and nothing counted the two changes as meeting.

**Fix.** A change that replaces a table cannot follow one that alters its grants, and so is worked out again.

**Test.** `crates/weir/tests/sessions/privileges.rs`, `a_rewrite_keeps_a_grant_that_it_has_waited_for`.
