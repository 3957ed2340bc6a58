# `weir init`, run again, created a second cluster over the workers' own

**Status:** fixed

**How it showed.** The only voter lost its disk and restarted, and a script ran `weir init` as it always did. The workers, which had every row, were strangers to the new cluster, and nothing served.

**Cause.** Blank voters go on from the workers only once those have spoken and flushed. `weir init` asked nobody but the voters.

**Fix.** A blank voter founds no cluster while most of the workers that speak have one, nor before it has listened for them. `weir init` waits, and `weir status` says what for.

Blank voters cannot know of workers that do not speak. If those are all stopped, or a blank one speaks first, `weir init` still founds a cluster, and the old folders are refused by it.

**Test.** `crates/log/tests/simulation/rollback.rs`: `init_creates_no_cluster_while_the_workers_have_one`, `init_waits_for_a_worker_that_is_missing_from_a_cluster_with_no_log`.

**Cost.** With no worker running, a voter founds a cluster only 1.5 s after its start. A new cluster needs most of its workers' folders to be empty.
