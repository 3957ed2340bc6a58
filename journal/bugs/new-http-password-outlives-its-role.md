# An HTTP request got in by a password that had been changed while it waited

**Status:** fixed

**How it showed.** An independent audit read the code. Passwords are hashed one at a time, so a request can wait for up to 5 s. It was then served, though `ALTER ROLE` or `DROP ROLE` had returned meanwhile.

**Cause.** The role was looked up once, before the wait. [SQL logins](new-login-outlives-its-password.md) had the same fault.

**Fix.** It is looked up again after the hash, and must still be a superuser who may log in with that password.

**Test.** `crates/weir/src/gate.rs`: `a_password_is_refused_if_its_role_has_changed_while_it_waited_to_be_hashed`.

**Cost.** A request that overlaps a change of its password gets 401, even if the new one has the same text.
