# DDL and `setval` took effect after their session's advisory lock had gone to another

**Status:** fixed

**Found by** an independent record of requests. Two deployers each took an advisory lock, and multiplied a column by 100 if its type was still the old one. The first one's worker restarted, and both changes were made. A `setval` from a paused worker set a sequence back under the next holder.

**Cause.** Only commits of rows named their session's locks. Autocommit DDL, `TRUNCATE`, `setval` and `ALTER SYSTEM` did not, and the cluster finished a migration in nobody's name.

**Fix.** Those statements name the locks too. A migration that is left to the cluster records them (`Migration::session_locks`), and the leader refuses its publication once they are lost. That part holds from format 3 on.
A second test found that `setval` still passed a lost `LOCK TABLE`. It now names the locks on relations as well (`RelationLocks::go_on_with`).

**Cost.** Such a migration is undone if its worker fails, which it finds out only when its work is done. If only its client leaves, the locks stay until it has ended, as in PostgreSQL.
No acknowledged change is undone: a client is answered only once the log has the publication, and the log aborts only a migration that is still running.

**Test.** The last test of `crates/weir/tests/migrations/guarded.rs`, the last two of `crates/weir/tests/sessions/locks/failures.rs`, and the scene `change-under-lost-lock` of the simulator.
