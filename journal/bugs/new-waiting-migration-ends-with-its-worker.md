# A migration that is waiting for open writers was undone if its worker dies

**Status:** fixed

**How it showed.** A rename was shown as `waiting`, and its worker was killed. The table kept its name. Its client lost the connection, so nobody was told anything false, but a change should go on if any node dies.

**Cause.** The fix of [1.5](1.5-write-lost-across-a-rename.md) had the gateway wait, and declare the change only afterwards. What the log had until then was a notice with no edits.

**Fix.** The notice of a lone statement has its text, and running it is one of the cluster's jobs (`run_waiting`, in `jobs/src/commit/autocommit.rs`). The entry that declares the change ends the notice, or takes its
id, so it is made once. Edits would not have done: they would be in the way of the very transactions that it waits for. A migration that the cluster publishes waits for writers there too (`conclude.rs`).

**Test.** `crates/weir/tests/migrations/waits.rs`: `a_statement_that_is_waiting_outlives_any_worker` and `a_publication_that_waits_heeds_the_lock_timeout`.

**Cost.** A statement that meets any writer takes one more entry. One about a role, whose text may have a password, or of over 256 KiB, still waits at its gateway. `Migration` has new fields in the log.

**Later.** A statement that waited for another migration was shown as `waiting` too, and still ended with its worker. PostgreSQL also forgets a statement whose server dies. But release 0.1's manual said that
a waiting statement goes on, with no such exception, and a client that has lost its connection is told to look in `weir_migrations`. So it is now handed over in the same way: `so_does_one_that_waits_for_another_migration`.
