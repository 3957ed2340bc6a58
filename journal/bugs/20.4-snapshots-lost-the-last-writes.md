# Voters on snapshots lost the last writes

**Status:** fixed

**Found by** an independent test of the manual's limits, which called this one unfixable.

**How it showed.** All machines lost power under writes, and most voters returned on snapshots of their volumes. The cluster was healthy, gave no warning, and lacked the last 100 ms of acknowledged rows. It lacked 3 s of them if the workers' disks were too tight for a copy of the log.

**Cause.** No commit waited for a worker. The copies of the log were synced every 100 ms, or not at all, so no disk showed that the voters' had gone back.

**Fix.** A write is acknowledged, and enters the stream, only once one worker has synced it too (`log/src/voter/holders/`). A copy on a tight disk is shortened, and no longer stops. [The design](../holders.md) has the options. The rule begins when the cluster is raised to format 5.

**Cost.** One more round trip and fsync for each write, and three more fsyncs for each entry: see [the measurements](../holders.md#what-it-costs). Writes wait while no worker's disk answers, and rows are refused while none can be written.

**Test.** `crates/weir/tests/disks/last_writes.rs`. In the simulator, the fault `lose-power-and-roll-back` and the scenes `last-write-is-held`, `holder-loses-its-copy`, `no-room-for-copies`, `failing-holders` and `copies-beyond-the-stores`, with four planted bugs.
