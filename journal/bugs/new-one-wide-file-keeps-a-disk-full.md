# One wide file kept a disk full

**Status:** fixed

**Found by** an independent test of disks. Inserts into 40 tables filled three workers. Deleting half of the rows freed nothing, and nor did adding workers.

**Cause.** A full disk is freed by taking small pieces of files down one at a time. No piece was cut smaller than two keys, and two keys can span most of the store. There was no room to compact that piece, and its failure ended every pass.

**Fix.** A wide piece with few keys is cut with a size limit of zero, the only one at which RocksDB ends a file after every key and deleted range. And a piece that cannot go down no longer keeps the others back.

Two guesses came first. To give each deleted range a key to cut at changed nothing, and later chained the pieces together. Only to go on past a failed piece freed the disk in 5 runs of 8 within 50 s. Now 16 of 16 do, within 12 s.

**Cost.** Up to one small file for each key of such a piece, while it goes down.

**Test.** `giving_up_half_of_the_shards_of_many_indexes_frees_their_room`, in `crates/store-rocks/tests/full_disk.rs`.
