# Replacing a worker fills the disks of the others

**Status:** open

**Found by** an independent test of the fixes of recovery.

**How it showed.** Four workers had 190 MiB each, and three of them 35 MiB free. The fourth was cut off. Its shards were copied until all three were full, and 37 of 60 small inserts got `53100`. Release 0.4 did so only for a dead worker; since [20.8](20.8-ailing-worker-was-never-replaced.md) one that is cut off is replaced too.

**Cause.** `cluster/src/layout.rs` places replicas by their count, without knowing how much room a disk has left. A copy then goes on into the room that writes need.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/replacement_fills_the_other_disks.py`, which is expected to fail.
