# 12.17 Any role's temporary objects could fail others' migrations

**Status:** fixed

**Found by** an independent test of the guards.

**How it showed.** A temporary view of whole rows stopped `ADD COLUMN`, and comments on a temporary table filled the schema. Any temporary user of a function stopped its owner from replacing it.

**Cause.** Temporary relations were treated as lasting ones.

**Fix.** They have limits of their own, as do the settings that a role stores for itself. One that cannot follow another session's change gives `55000` from then on. To drop it instead could uncover a lasting table of its name, and to refuse it would break programs that work.

**Test.** `crates/weir/tests/sessions/privileges.rs`, `temporary_relations_do_not_stop_the_changes_of_others`.

**Cost.** The catalog can be half as large again.
