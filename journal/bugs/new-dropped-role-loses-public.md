# A session whose role was dropped is told that tables do not exist

**Status:** open. Nothing is lost or shown.

**How it showed.** An independent audit dropped a role while it had a session. That session's next read of a table in `public` got `42P01`. PostgreSQL 15 gives `42501`.

**Cause.** Not confirmed. Most likely a role that is gone lacks even what `PUBLIC` has, so the schema drops out of its search path.

**Test.** Expected to fail: `tests/known-bugs/dropped_role_loses_public.py`. `make audit` names it as promise 30.
