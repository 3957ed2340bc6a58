# Stores that were set aside a moment apart could not be gone back to

**Status:** partly fixed: for workers that stop cleanly or keep running

**Found by** an independent test of the manual's recipes.

**How it showed.** Workers that held every shard between them were stopped in turn, and the log went back without them. The manual's steps for their `parted-at-*` folders ended in `no earlier position has every shard either`.

**Cause.** Only the three oldest workers keep a copy of the log, and theirs had gone back with their disks. A worker that stopped was content if any of those had its position. So no entries were left to bring the stores level.

**Fix.** A worker that stops, or sets its store aside, writes its own copy from the entries that it has in memory.

**Cost.** A stop writes up to 32 MiB, beside its flush. Workers that kept no copy and crashed still have no such entries, nor do any that stopped further apart than that, or than their memory, reaches. Only a copy on every worker would cover those.

**Test.** `stores_of_workers_that_kept_no_copy_of_the_log_give_back_their_writes` in `crates/weir/tests/disks/set_aside.rs`.
