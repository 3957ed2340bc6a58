# A worker with a stale store restarted again and again

**Status:** fixed

**Found by** a reading of the project's record.

**How it showed.** While no replica served a shard of a stale store, its worker restarted every 15 s, and dropped its clients each time.

**Cause.** A restart lets the store catch up from the log. It was tried whether or not the disk still refused writes, which is what had made the store stale.

**Fix.** The worker first writes and syncs a scratch file, and restarts only if that works.

**Cost.** That write, every 15 s while the fault lasts. A fault that spares scratch files still brings restarts.

**Test.** `a_lone_stale_store_starts_again_only_once_its_fault_has_ended`, in `crates/store/tests/cluster/damage.rs`. It replaces one that had demanded three restarts.
