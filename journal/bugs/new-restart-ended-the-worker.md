# A worker that was to restart itself exited instead

**Status:** fixed

**How it showed.** A worker's binary had been replaced on the disk, as an upgrade does. When it [started again](new-stale-stores-wait-for-a-restart.md), it exited with `cannot start over: No such file or directory`.
It also exited if it could no longer write to its folder, though such a disk is one reason for a stale store. Nothing was lost.

**Cause.** Linux gives the path of a replaced program with ` (deleted)` after it. And only the opening of the store was tried again, not that of the folder's lock.

**Fix.** If its path is gone, the worker runs `/proc/self/exe`, so its version stays the same. That also holds for one that restarts because it has parted from the log. After a restart of its own it tries the lock each second.

**Test.** `a_worker_starts_again_though_its_binary_is_replaced_and_its_folder_cannot_be_written`, in `crates/weir/tests/disks.rs`.

**Cost.** After such a restart the process's short name is `exe`. Its command line and its id stay.
