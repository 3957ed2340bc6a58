# A restarted worker forgot that its cluster had format 3

**Status:** fixed

**Found by** an independent record of requests under faults.

**How it showed.** After a plain restart one worker computed `log10` by the C library, and so answered unlike its peers. An interrupted restore could not be run again through it.

**Cause.** The store writes the catalog apart from the rest of the state, and only when its version changes. The raise changes no version. The doubt about unverified constraints was lost in the same way, so that in an upgrade a delete could cascade to the children of a duplicate.

**Fix.** Both are worked out from the rest of the state whenever the store reads the catalog. That also mends a worker that has already forgotten.

**Test.** `a_worker_that_restarts_before_any_change_of_the_schema_binds_as_its_peers_do` in `crates/weir/tests/sessions/bindings.rs`.
