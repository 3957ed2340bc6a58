# An empty store on a small disk took no shards

**Status:** fixed

**Found by** `a_full_store_and_a_damaged_one_do_not_wait_for_each_other`, before any release had the bug.

**How it showed.** A worker that had emptied its store, with 24 MB free, never got its tiny shards back. The status said that it had too little room.

**Cause.** [A copy leaves room for writes](new-replacement-fills-the-other-disks.md), and that was a second reserve however little was stored.

**Fix.** It is at most as much as the store holds.
