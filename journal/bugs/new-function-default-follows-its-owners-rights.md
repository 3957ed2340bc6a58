# A function's default went by its owner's present rights

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** A superuser's `REVOKE USAGE ON SCHEMA` got `2BP01`. If the owner lost a membership instead, the default silently called another function of that name.

**Cause.** The default of a quoted body is kept as text, and was read with the owner's rights at each call. A change of roles did not have it written anew.

**Fix.** The rights are checked once, when the function is made, as in PostgreSQL. After that a qualified name needs none, and a change of roles qualifies any name that would otherwise mean something else.

**Test.** `the_default_of_a_function_keeps_its_meaning_when_its_owner_loses_a_schema` in `crates/weir/tests/sessions/privileges.rs`.

**Cost.** Each change of roles binds those defaults. What a default names must exist even with `check_function_bodies` off, as in PostgreSQL.
