# A new, empty partition has its whole table copied again

**Status:** fixed

**Found by** an independent test of following. Release 0.2 did not copy it.

**Cause.** A transaction that locked the partition before Weir published it might have written to it (`upstream/src/apply/schema.rs`).

**Fix.** The table goes on, and each round checks after its probe that the partition still has no page (`apply/unpublished.rs`). It is published as soon as its locks have gone.

**Cost.** One more query in each round meanwhile. Under an exclusive lock the size cannot be read, so the table's readers wait, as they would at the upstream.

A partition that is published and then at once locked exclusively counts as unpublished too, until its size can be read. The test met that race in 3 of 48 runs.

**Test.** `crates/weir/tests/upstream/schema.rs`: `a_partition_that_is_locked_before_it_is_published_costs_a_copy_only_if_it_gets_rows`.
