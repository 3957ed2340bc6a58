# One wide file kept a disk full

**Status:** fixed

**Found by** an independent test of disks. Inserts into 40 tables filled three workers. Deleting half of the rows freed nothing, and nor did adding workers.

**Cause.** A full disk is freed by taking small pieces of files down one at a time. RocksDB cuts no piece smaller than two keys, and two keys can span most of the store. There was no room to compact that piece, and its failure ended every pass.
Our first guess was that the deleted ranges of moved shards could not be cut apart. That was true too, but to mend it alone changed nothing.

**Fix.** A piece that cannot go down stays, and the others go on. Each deleted range also deletes its first key, at which a file can be cut.

**Cost.** One more key for each deleted range. The rows that the two keys of such a piece delete keep their room until a later pass has more.

**Test.** `giving_up_half_of_the_shards_of_many_indexes_frees_their_room`, in `crates/store-rocks/tests/full_disk.rs`.
