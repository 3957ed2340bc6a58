# No shard is served if all its replicas move to new addresses

**Status:** open

**Found by** a review of [K10](new-log-forgets-an-excuse.md). Three workers were stopped, and started on their own folders at new addresses. Every shard then had no replica.
Nothing was lost: at their old addresses they served every row again.

**Cause.** A worker is known by its address. At a new one it joins as a new member, and the controller takes no account of the shards that are on its disk.

**No fix was tried.** The controller could give a shard to a new member that reports it whole. But the folder may be a copy of one that still runs, and roll calls and locks go by the address too. That is a new design, and not a repair.
Until then, give workers names that can be pointed at another machine, by `--advertise`.

**Expected failure.** `tests/known-bugs/all_workers_change_address.py`.
