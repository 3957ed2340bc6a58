# An index that is too large for the disk may never fail

**Status:** fixed

**Found by** `an_index_that_is_too_large_for_the_disks_fails`, in `crates/weir/tests/disks.rs`.

**How it showed.** `CREATE INDEX` ran into its timeout of 100 s, where it should fail with `53100` after about 20. Release 0.3 has the flaw too: five runs took from 28 s to over 100. Storing pages in the background seemed to make it likelier.

**Cause.** A migration is given up once the workers have reported full disks for 20 s. They reported only what they measured, and that mostly showed some room, while the backfill failed for want of it every 2 ms.
A failed delivery lets go of its files, and the measure counts the ballast as room, which a delivery cannot use. We did not find out which of those mattered more.

**Fix.** A backfill that finds the disk full rests for a quarter of a second, and the disk is reported as full for two (`crates/store/src/space.rs`). With under 1 GiB of room, a backfill also gathers nothing during a delivery.

**Cost.** For those two seconds, writes are refused as on any full disk, though a small one might have fitted.

**Test.** That test, unchanged, which took 27 or 28 s in four runs of four; and one of the rule in `space.rs`.
