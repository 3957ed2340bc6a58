# 5.9 Voters whose disks were full could never cut their log

**Status:** fixed, unless another program takes the reserve

**How it showed.** The log filled the voters' disks while workers were away. They returned and flushed it all, and still nothing could be written.

**Cause.** To drop segments a voter must first append the entries that allow it, and a base.

**Fix.** An eighth of each disk, up to 64 MiB, is a reserve. The leader holds back writes that would take it on most voters, and other entries go on. A follower that is short of room alone
refuses entries before it is full, so it can still be sent a base.

At first, idle entries used up the reserve in some hours. Now their interval doubles with each 64th of it that is spent, so they never take half (`log/src/voter/idling.rs`). An entry that lets the log be cut further is not put off.

**What remains.** A disk that another program fills to the last byte still needs the operator. Room held in a file would not be a sure fix: a program that is still writing takes it as soon as it is given up.
The voter would have to write its base over the blocks of a segment that it owns already. That was not built, and would not help on a file system that copies on write.
There no fix exists while the other program goes on writing: every write needs a free block, that program may take each one first, and a voter that can make nothing durable may acknowledge nothing.

**Test.** `crates/log/tests/simulation/leaders.rs`, `a_log_that_has_filled_its_disks_is_cut_once_the_workers_are_back` and `a_log_that_stays_full_for_long_does_not_use_up_its_reserve`.
Expected to fail: `a_log_whose_disk_another_program_has_filled_is_cut`.

**Cost.** Writes wait, and `weir status` says that a disk is full, that much sooner. After hours of full disks the log's time moves rarely, so a read of a window waits 5 s and is then a one-off query.
