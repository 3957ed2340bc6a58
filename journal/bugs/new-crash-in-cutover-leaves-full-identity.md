# A crash in the cutover left the upstream's tables with `REPLICA IDENTITY FULL`

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** The worker was killed during `DROP SUBSCRIPTION`. The cutover ended after its restart, with no warning about the tables that kept `FULL`.

**Cause.** Weir first dropped the publication, whose comment is the record of the identities.

**Fix.** Each table leaves the publication and gets its identity back in one transaction. The event triggers and the publication go last.

**Test.** `crates/weir/tests/upstream/replica_identities.rs`: `a_cutover_that_is_interrupted_still_gives_the_identities_back`.
