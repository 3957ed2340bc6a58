# Disks that returned with the only rows of a large `COPY` were emptied

**Status:** fixed

**Found by** an independent test of recovery.

**How it showed.** Two workers ran for half a minute without their volumes, and the third had missed the load. When the volumes were mounted again, each worker deleted its store and copied shards that lacked the rows.

**Cause.** A shard that was served without some rows still counted as saved. So the log was trimmed past the intact stores, and a store that the log has left behind was emptied on the word of any one peer.

**Fix.** `Progress::has_saved_all_rows` is the one test before anything is given up. Trimming and emptying go by it, as do two places that had the same mistake: dropping the readable part of a damaged load, and removing a stale store once its replacement is whole. A worker whose replacement cannot get the rows starts again from the stale store.

**Cost.** While most replicas of a shard lack rows, the log is not trimmed. It grows until a disk with the rows returns, or the table is salvaged, truncated or dropped.

**Test.** The scene `last-rows-return`, `the_log_is_not_cut_on_the_word_of_replicas_that_lack_rows` in `crates/cluster/tests/controller/copies.rs`, and `a_stale_store_is_kept_while_its_replacement_lacks_rows` in `crates/store/src/writer/tests.rs`.
