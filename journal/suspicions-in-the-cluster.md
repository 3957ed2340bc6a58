# Suspicions about the log, the store and the operator's commands

An independent audit of `22a265a` named, beside the bugs that it showed, other likely victims of their causes and some things that it only suspected.
This settles those that concern the cluster, but for bounds on memory and full disks. *Run* means on real processes; *tested* means that only a test of the repository shows it.

| | | |
|---|---|---|
| A transfer that outlasts its timeout is begun again for ever; so is a large page | [fixed](bugs/new-large-row-on-a-slow-link.md) | run |
| A stale name leads to another node | [fixed](bugs/new-name-leads-to-another-node.md) | run |
| Sockets of a peer that has vanished stay open | held: they have keepalives | read |
| `weir init` on voters that have lost their disks | [fixed](bugs/new-init-shuts-the-workers-out.md), and [with a worker's too](bugs/new-blank-voters-wait-for-a-blank-worker.md) | run |
| A stray `Found` reaches one emptied voter | held: it overwrites nothing, though that voter must be emptied again | read |
| A power loss between the two entries of `replace-voter` | the same as [5.18](bugs/5.18-restart-with-one-away.md) | read |
| With two workers, one that is gone keeps the log from being cut | held, on purpose: one copy is no majority. A drain or a new worker ends it | read |
| After the log has gone back: commands, sequences and snapshots from its future | held | run for migrations and loads, and otherwise read |
| A load, `setval` or migration in doubt is said to have had no effect | held | tested |
| A suspended machine outlives a vote | held | read |
| Two drains at once; a drain onto a dead or stalled worker; a load while two drain | held | run; the last tested |
| Failed replacements, with one replica left | [fixed](bugs/new-last-replica-left-alone.md) | run |
| Several workers are cut off together | [fixed](bugs/new-two-cut-off-workers-stop-migrations.md) | run |
| One link between workers is broken | [fixed](bugs/new-broken-link-stops-migrations.md) | run |
| The disk of the first worker, or of a load's own, stalls | held | run |
| A lost disk and damage on two others; damage that a compaction meets; `corrupt-N` used twice | held | tested |
| Damage with no room, beside a dead or damaged worker | [fixed](bugs/new-damaged-store-waits-for-the-dead.md) | tested |
| A replica is removed that was the last with an index, or for one whose flush is too old | held | tested |
| Drains, lost, old and damaged disks, stalls, cuts, loads, backfills, replaced and forced voters, and a log that goes back, two to four at once | held, in over 90 rounds against a model | run |
| A rolling restart fails a backup | [fixed](bugs/new-rolling-restart-fails-a-backup.md) | run |
| 64 idle transactions take a backup's snapshot | held: its scan keeps it | run |
| A backup cannot be restored: other clocks in a `CHECK`, a check in a time zone, widened columns, settings of the session | held | run |
| A restore meets a lost disk, a drain, a second run, or a log that goes back | held, in 30 restores | run |
| A late `COPY`, `ALTER SYSTEM` or finish of a restore; the largest schema | held | tested |
| `DROP SEQUENCE` of an identity | [fixed](bugs/new-identity-loses-its-sequence.md) | run |
| `DEFAULT nextval('s'::text)` follows a rename of the sequence | it did, as without the cast. PostgreSQL looks the name up each time, and fails. [Now refused](bugs/new-sequence-named-by-text.md) | run |
| A correction of a build outlasts its snapshot | held: it has threads of its own, and rests at most 0.2 s a lookup | read |
| Deleted rows hold the thread that serves clients | [fixed](bugs/new-deleted-rows-hold-the-serving-thread.md) | run |
| The pause before a rebuild only grows | [fixed](bugs/new-pause-of-a-rebuild-only-grew.md) | tested |
| A bulk write makes other tables conflict | held | run |
| Writes of 30 MB from nine clients change the leader | held: no election, though a small write waited 7 s | run |
| Small changes of the schema starve a large one | held | tested |
| A client that does not read keeps a sequence's lock | held: its work goes on | read |
| A `COPY` of 15,000 columns; joins of 1,500; 20,000 calls of `to_regclass` | held: refused within a second | run |
| Thousands of idle strangers on each port | held | run |
| A web page reads a node on loopback | [fixed](bugs/new-dashboard-read-by-another-site.md) | tested |
