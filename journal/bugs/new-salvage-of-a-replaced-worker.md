# The salvage recipe could pick a worker that had none of a damaged shard's rows

**Status:** fixed

**Found by** an independent test of the operator's tools. A worker got a new disk after a chunk of a `COPY` was lost. The recipe on that worker destroyed 202 rows that its peers had.

**Cause.** A copy of a shard leaves out an index that its source lacks in part, and the store's records are the same either way.

**Fix.** A shard that is not whole is read from the folders of all its replicas. If one is not given, salvage fails and names the worker. See [the design](../salvage-decides.md).

**Cost.** Those folders must be readable on one machine.

**Test.** `the_recipe_keeps_the_rows_that_a_replaced_worker_was_never_given`, in `crates/weir/tests/disks/lost_chunks/salvage.rs`.
