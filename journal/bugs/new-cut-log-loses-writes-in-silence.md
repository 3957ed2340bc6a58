# A lone voter whose log was cut short dropped acknowledged writes in silence

**Status:** fixed

**Found by** an independent review of the project's record. If the last segment was cut short or lost its last sector, and the workers had crashed too, the cluster came back healthy without the last writes.

**Cause.** The mark that says "all before this was durable" is in the log's own tail, so one fault took both the entries and the evidence.

**Fix.** A lone voter also writes the id of its last durable entry to `log/watermark`, before it acknowledges that. If neither its log nor the workers reach the watermark, it names the lost positions and waits for `weir force-recovery`.
The file has two slots, in different sectors, and its value never falls. After a force the new epoch's terms are above it. To refuse to start would have been simpler, but running workers usually have the entries, and then no operator is needed.

**What cannot be mended.** Entries that were only in the lost bytes are gone. A copy of the whole folder has an old watermark too, so it is [an old disk](14.3-old-log-passes-known-workers.md). Release 0.2 ignores the file, so what it acknowledges is not covered.

**Cost.** A lone voter makes a third fsync for each group of commits, at the same time as the second. The mark stays, since 0.2 relies on it. Three voters pay nothing.

**Tests.** `a_lone_voter_whose_log_is_cut_short_gives_up_writes_only_when_forced` in `crates/weir/tests/disks.rs`, and that of torn slots in `crates/log/src/voter/watermark.rs`.
