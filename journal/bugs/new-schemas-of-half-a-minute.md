# A store kept every schema of the last half minute, whatever its memory

**Status:** fixed

**How it showed.** One client that created and dropped a table 95 times a second added 40 MiB to a worker of 128 MiB. That grew with the rate.

**Cause.** The store's history keeps each version for 30 s, with its schema. A schema has about 7 KiB that it does not share with the one before, and nothing counted those.

**Fix.** Versions whose schemas do not fit in about a sixteenth of the worker's memory go after 10 s. That is at over 1,000 changes in 30 s with 128 MiB, and over 20,000 with the default.
A transaction [has asked](new-idle-block-asks-too-late.md) to keep its position by then, so it is not affected. The last 10 s are always kept: a worker of 128 MiB has room for several hundred changes a second.

**Test.** `crates/store/src/history.rs`, `versions_go_sooner_only_if_their_schemas_do_not_fit`

**Cost.** At such rates, a snapshot on a worker with 64 older ones open can fail after 10 s instead of 30.
