# Who vouches for the last writes, when the voters lack their folders

**Problem.** An independent test killed every node after 200 inserts, and started the voters on empty folders, as after a failed mount. The cluster became healthy with no force and no warning, and lacked the last rows.
Old copies of the voters' folders did the same. A worker saves its store about every 10 s, so the furthest store was short, and the log went on from it. The voters knew that the folders were not their own.

**Options,** argued and not measured.

- *Always wait for force when most voters lack their folders.* It is the simplest, but workers that have kept running have every entry, and a lost lone voter would need an operator for no reason.
- *Have workers sync each entry.* That makes them voters.
- *Wait unless all workers have kept running or stopped cleanly.* That is the only rule that never loses a write. But one worker that has crashed, among hundreds that have every entry, would then stop the cluster.
- *Wait unless some have, and warn unless all have.* We took this one (`log/src/voter/recovery/last_writes.rs`).

**What a worker knows.** The first idea was a flag, "it has not crashed". That fails in three ways, so a worker has a *last contact* instead: the last entry that it received, and the log's time when it had last caught up.

| Case | With a flag | Now |
|---|---|---|
| It crashes, starts with no log, and is stopped cleanly | The stop looks clean | It never caught up, so it has no contact to record |
| It stops cleanly, runs again, and crashes before a flush | The store is just as the clean stop left it | Each start removes the record, durably, before it takes an entry |
| It stopped an hour before the others crashed | It vouches for an end that it never saw | Unless all vouch, it counts only within 3 s of the log's last known entry |

The record counts only in the folder that wrote it, by [its time of creation](telling-a-copy.md), and only if the log goes on from its entry or a later one. That covers a last flush that failed.
A worker that stops cleanly, starts with no log, and then crashes has lost nothing, but cannot show it. The voters wait, which is safe.

**What is left.** A worker that stops cleanly just before the last writes, when no other worker has flushed since, looks like one that saw the end. The log goes on without those writes, with the warning.

**A verdict can outrun its entry.** We first took that for a moment too short to matter. An independent test emptied a lone voter beside eight writers of 1 MB rows, and on the second try 2 of 74 acknowledged rows were gone, with every worker vouching.
To acknowledge a write only once its gateway has the entry would prevent the loss, but every commit would wait for the stream. So the contact also has the last position that the worker has acknowledged, and a log that ends before it waits to be forced.
That holds on snapshots too. The position is kept with its epoch, so a loss that has been accepted is not found again. A gateway that has crashed cannot tell, and gets the warning at most.

**A store that is set aside takes the copy of the log along.** At first the copy stayed, and was removed as one of another history. Four stores that had been saved a second apart could then never be put back, since no position had every shard.

**Where the warning is kept.** In the log it would need a new format, and the voters decide before there is a leader. So each voter that has gone on in doubt keeps a file, and `weir status` asks every voter.
`weir force-recovery` removes it: the same command accepts the loss, before or after.

**An empty folder was not always seen as one.** A voter took any entry for data, so a new volume with `lost+found` passed for a folder of release 0.2, which has no mark. A worker went by whether `store` existed.
And a mark outlived its data if `store` was a volume of its own. Now only a segment of the log or a numbered store counts, and a start that finds neither voids the mark, since the next start will find data.

**Tests.** `crates/log/tests/simulation/last_writes.rs`, the scene `voters-on-other-folders`, and `crates/weir/tests/disks/last_writes.rs`. Simulated disks now keep their marks, by the code that real ones use.
Three older tests crashed every worker beside an empty voter. They now check that the voters wait, force them, and check the same rows as before.
