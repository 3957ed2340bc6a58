# Statements that waited for a lock were counted against no memory

**Status:** fixed

**Found by** an independent test of crowds.

**How it showed.** 1,300 updates waited for a migration, and took a worker of 128 MiB to over 300. At the default 2 GiB, 16,000 took it to 4.2.

**Cause.** A statement that waited for a table or a row gave up its place among the running ones, so that the lock's holder could have it. It kept its tree and its plan, and the next was let in.

**Fix.** It stays counted, so further statements queue before they are parsed. Holders have their own part of the reserve. One that holds locks and waits for another leaves that part to the next, and gets `57P03` instead if the process is past its limit.

**Test.** `statements_that_wait_for_a_table_are_counted_and_do_not_stop_its_holder` and the next, in `weir/tests/sessions/crowding.rs`, and the last test in `txn/src/running.rs`.

**Cost.** Once waiters have filled a worker's memory, their role's other new statements there queue too, and get `57P03` after 30 s. Cached reads, other roles and open transactions go on.
