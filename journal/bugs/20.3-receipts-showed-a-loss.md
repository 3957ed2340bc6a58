# Voters logged that their disks had gone back, and went on

**Status:** fixed

**Found by** an independent test of the manual's caveats.

**How it showed.** Every node was killed under writes, and the voters' volumes were put back to snapshots with no reboot. The cluster became healthy, with no warning and without the last rows.

**Cause.** A receipt that the disk did not match was only logged and overwritten. The folder's mark, which a snapshot keeps, then passed for proof.

**Fix.** Such a receipt voids the mark, durably. A receipt also keeps the last write that was committed, through later starts. If the log ends before that, neither a mark nor a worker's record of a clean stop is believed, since those may be of snapshots too.

**Cost.** One more write to shared memory for each entry with rows. After such a restore with every worker crashed the voters wait to be forced, even if nothing was lost.

**Test.** `voters_whose_receipts_show_that_their_disks_have_gone_back_wait_for_their_own` and the two tests after it, in `crates/log/tests/simulation/last_writes.rs`.
