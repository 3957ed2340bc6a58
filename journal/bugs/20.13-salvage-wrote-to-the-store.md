# `weir salvage` wrote to the store

**Status:** fixed

**Found by** an independent test of backups. Run as root, it left files that the worker could not read. It failed on a read-only mount.

**Cause.** It opened the folder and the store as a worker does.

**Fix.** It opens the newest directory read-only, checks the manifest without repairing it, and takes a shared lock on a file that exists already (`store-rocks/src/read_only.rs`).

**Cost.** It no longer repairs a damaged manifest from its sealed copy. A worker's start does that.

**Test.** `a_folder_is_left_as_it_was_even_if_its_store_is_damaged`, in `crates/weir/tests/disks/lost_chunks/salvage.rs`.
