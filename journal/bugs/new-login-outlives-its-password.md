# A login that had begun was let in after its role had been shut out

**Status:** fixed

**How it showed.** A client began to prove its password, waited until `ALTER ROLE ... NOLOGIN` or a new password had returned, and then finished and got a session. It has 15 s for that, and could keep such logins ready.

**Cause.** The role was looked up once, before the exchange.

**Fix.** It is looked up again after the proof, and must still have that password and `LOGIN`.

**Test.** `crates/weir/tests/security.rs`: `a_login_that_is_under_way_goes_by_what_its_role_has_become`.

**Cost.** A login that overlaps a change of its password is refused, even if the new one has the same text.
