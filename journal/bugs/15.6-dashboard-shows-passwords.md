# The dashboard showed a password that had just been set

**Status:** fixed

**Found by** an independent test of the operator's tools. So did `pg_stat_activity`, while the session was idle.

**Cause.** Only a subscription's connection string was cut from a session's statement.

**Fix.** `before_secrets` also cuts a statement about a role after the word `PASSWORD`. Syntax errors and `weir migrate` use it too.

**Cost.** What follows a password in the same message is not shown.

**Test.** `no_spelling_of_a_password_is_shown` in `crates/sql/src/secrets.rs`.
