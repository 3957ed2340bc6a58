# 5.9 Voters whose disks were full could never cut their log

**Status:** fixed

**How it showed.** The log filled the voters' disks while workers were away. They returned and flushed it all, and still nothing could be written.

**Cause.** To drop segments a voter must first append the entries that allow it, and a base.

**Fix.** An eighth of each disk, up to 64 MiB, is a reserve. The leader holds back writes that would take it on most voters, and other entries go on. A follower that is short of room alone
refuses entries before it is full, so it can still be sent a base. A disk that another program fills to the last byte still needs the operator, as does a reserve that hours of idle entries have used up.

**Test.** `crates/log/tests/simulation/leaders.rs`, `a_log_that_has_filled_its_disks_is_cut_once_the_workers_are_back`.

**Cost.** Writes wait, and `weir status` says that a disk is full, that much sooner.
