# `weir.as_of` showed rows to roles that had lost them, or never had them

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** A member who had been removed from a table of members read the team's rows again. A new member of a group read a dropped column by `SET ROLE`. And a revoked schema was readable again once it had been dropped.

**Cause.** Any role could read the past, if two catalogs both gave it the right. No test of catalogs can see a membership that is kept in rows.

**Fix.** Only a superuser can set `weir.as_of`, and each read checks that the session's role still is one. The check against the old catalog is gone.

**Cost.** An application's role can no longer read the past.

**Test.** `only_a_superuser_reads_the_past` in `crates/weir/tests/watching/past.rs`.
