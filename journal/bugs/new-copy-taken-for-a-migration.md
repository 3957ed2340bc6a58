# A `COPY` took the locks of its connection's last migration, and failed in a deadlock

**Status:** fixed

**How it showed.** In one run of the fuzzer's fixed histories, an autocommit `COPY` got `57P03` for a concurrent schema change. That race did not recur, so the cause was found by reading, and then shown to give the same error.

**Cause.** After a migration has lost, the next write of its tables on that connection takes all its locks first. A staged `COPY` did so too. It could then be the victim of a deadlock, and its rows cannot be sent again.

**Fix.** A `COPY` outside an explicit transaction takes no such locks.

**Test.** `crates/weir/tests/migrations/waits.rs`: `a_copy_is_not_taken_for_the_next_try_of_a_migration_that_has_lost`.
