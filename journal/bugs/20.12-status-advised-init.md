# `weir status` advised `weir init` beside a worker that had every row

**Status:** fixed

**Found by** an independent test of the manual's recipes.

**How it showed.** The voters and two workers of three had empty folders. `weir status` said that the cluster had not been created, and `weir init` founded a new one, which shut out the third worker.

**Cause.** A blank voter took the workers to have a cluster only if most of those that spoke had shards.

**Fix.** One is enough, unless its cluster is found to have other voters. `weir status` then advises `weir force-recovery`, and `weir init` changes nothing.

**Cost.** To create a cluster on the same voters' addresses, every running worker's folder must be emptied.

**Test.** `init_creates_no_cluster_beside_the_only_worker_that_has_kept_its_folder` in `crates/log/tests/simulation/rollback.rs`.
