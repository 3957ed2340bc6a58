# `weir init`, run again, created a second cluster over the workers' own

**Status:** fixed

**How it showed.** The only voter lost its disk and restarted, and a script ran `weir init` as it always did. The workers, which had every row, were strangers to the new cluster, and nothing served.

**Cause.** Blank voters go on from the workers only once those have spoken and flushed. `weir init` asked nobody but the voters.

**Fix.** A blank voter founds no cluster while most of the workers that speak have one, nor before it has listened for them. `weir init` waits, and `weir status` says what for.

At first one blank worker that spoke before the others was enough to end the listening, and only the first voter's ears counted. Now as many must speak as `--workers` says, and any voter that hears a cluster stops it.

Blank voters cannot know of workers that do not speak. If those are all silent, `weir init` still founds a cluster. It has another id, so it takes nothing from their folders and changes nothing in them.
`weir status` used only to say that it was waiting for workers. It now says that they are being turned away, and how to get the old cluster back.

**Test.** `crates/log/tests/simulation/rollback.rs`: `init_creates_no_cluster_while_the_workers_have_one`, `init_waits_for_a_worker_that_is_missing_from_a_cluster_with_no_log`,
`init_creates_no_cluster_while_the_workers_reach_only_the_other_voters`, `a_cluster_that_init_creates_over_silent_workers_says_so_and_can_be_undone`. `crates/log/src/voter/heads.rs`: `a_blank_worker_that_speaks_first_is_no_sign_that_the_cluster_is_new`.

**Cost.** Until all its workers run, a voter founds a cluster only 1.5 s after its start. A new cluster needs most of its workers' folders to be empty.
