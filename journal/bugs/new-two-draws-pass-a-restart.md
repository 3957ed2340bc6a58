# `setval` and a foreign key's default missed a `RESTART` that was under way

**Status:** fixed

**Found by** comparing scripts of several sessions with PostgreSQL.

**How it showed.** A `setval` that had waited for `RESTART MAXVALUE 10` set the sequence to 100. And `ON DELETE SET DEFAULT` drew a value that the restarting transaction had drawn too.

**Cause.** `setval` tested its bounds before [it waited](new-restart-repeats-concurrent-draws.md). A write locked only the sequences in its own plan, and not those of its foreign keys' actions.

**Fix.** `setval` goes by the latest definition once it has the lock, unless its transaction has altered the sequence. A write's relations include the sequences of the defaults that its actions can set (`plan/src/relations.rs`).

**Cost.** None.

**Test.** `setval_goes_by_the_bounds_that_it_has_waited_for` and `a_foreign_keys_default_waits_for_an_uncommitted_restart` in `sessions::locks::sequences`, which run on PostgreSQL too.
