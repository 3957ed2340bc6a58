# No shard was served if all its replicas moved to new addresses

**Status:** fixed

**Found by** a review of [K10](new-log-forgets-an-excuse.md). Three workers were stopped, and started on their own folders at new addresses. Every shard then had no replica.
It was thought that nothing could be lost in that way. [That was wrong](16.1-moved-workers-delete-their-shards.md).

**Cause.** A worker was known by its address. At a new one it joined as a new member, and the controller took no account of the shards that were on its disk.

**Fix.** [A folder has an id](../a-folder-is-one-replica.md), and is one member at any address.

**Test.** `workers_that_all_move_and_crash_and_move_back_keep_their_shards` in `crates/weir/tests/moves.rs`, and the scene `workers-move-and-return`.
