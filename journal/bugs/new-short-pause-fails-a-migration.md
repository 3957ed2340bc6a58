# A short pause of its worker gave a migration `40001`

**Status:** fixed

**Found by** an independent record of requests, as DDL transactions that had no rival and still failed.

**How it showed.** A pause of 4 s failed every transaction on that worker which had rewritten a table, run `CREATE TABLE AS`, or was waiting for a backfill at its commit. The manual allows that only after 10 s.

**Cause.** Such a migration is held by its worker, and the cluster aborted it as soon as that was marked down. Only loads were given a lease.

**Fix.** Every held migration gets the lease (`jobs/src/driver.rs`), and the error then says that the transaction lost its locks. The notice of a wait still goes at once, since its worker gives it again.

**Cost.** If the worker is dead and does not start again, its migration stays for 10 s. Other changes of that table wait so long, and so does an autocommit write that would break its new constraint.

**Test.** The scene `migration-outlives-a-pause` of the simulator.
