# Recovery in detail

**Partly superseded** by [receipts](receipts.md), [copies of the log](copies-of-the-log.md) and [half of the workers](half-of-the-workers.md). [The last section](#further-rules-of-040) has the later rules.

[docs/failures.md](../docs/failures.md) says what an operator does. It used to say how each recovery works too, and with that it was too long to use in an outage.
These are the rules and their reasons, as of 0.2.0. Most came from [a bug](bugs/README.md).

## Copying a lost worker's shards

Copying yields to clients, down to 16 MB/s for each of a worker's threads, unless a shard has only one replica left. Its pages are read on threads that clients cannot take. A lost zone is copied by a quarter of the
workers at a time. If *most* workers are away, and most replicas with them, none is given up on. Those that died with less than half of their share are not counted.

## Slow and cut-off workers

Writers go at the pace of most workers, and of most live replicas of every shard. A write counts as its rows times its table's indexes, and reads that miss wait while a
large one is applied. While a worker that is down catches up, bulk writes get half the rate at which it does so, and a write may wait for up to three seconds. One that has less than a
quarter of the writers' speed slows nobody, and stays down until they ease off.

A worker can also lose the other workers and still reach the voters. It stays fresh, but reads that need another worker fail.
To notice this, the workers form a ring, and each probes the next once a second. The first, which drives migrations, also probes a few more.

Any split of the workers into two sides is found this way, and those of the smaller side are marked down in turn. A single broken link between two workers that are not neighbours in the ring is not; reads go to another replica.

## Voters

A voter that starts cannot tell whether its folder is up to date, and would endanger acknowledged writes if it voted with an old one. So it is
`recovering`, and counts for nothing, until it has heard from **all** the other voters, or from **a majority of the voters that are not recovering**,
with their leader. While one voter is away, only the second is possible, unless one of three was stopped on purpose. That one leaves word with the third, which vouches for its folder. A forced voter of three takes part no sooner than 16 s after its start.

A leader hands over after about three seconds if no majority answers it, if workers and followers cannot connect to it, or if its disk hangs or is full while another's is sound.
`weir status` names a voter that has waited three seconds for its disk. Elections allow for an fsync of over a second, but round trips between voters must stay under 250 ms.
A voter that cannot read its log stops. While names are slow to look up, a node goes by the last answer. If that leads to another node, it looks again every two seconds.

**A lone voter** has no others. It acknowledges a write only once a mark follows it on the disk, which takes a second fsync. A bad record with an intact mark
anywhere after it is damage, and the voter refuses to start. A bad record with none is taken for a write that a crash tore, and is cut off. If the damage also takes every later mark,
[its watermark](bugs/new-cut-log-loses-writes-in-silence.md) shows the loss. Use three voters for data that matters.

## A log that has gone back

When most voters have restarted together, or the only one has, or one was forced, their folders may all be old. So they first listen to the workers for 1.5 s,
of which **every one with a shard must be running**. Until then `weir status` names the silent ones. If one is lost,
`weir force-recovery` on a voter that says so makes it go on without. They wait in the same way if a worker is ahead of the log, and some shard at its position may be on a worker that is not running.

If workers are ahead of the log, it goes on from their position, once they have flushed their stores there. That takes up to half a minute, and each voter that does it logs both positions.
Nothing that those workers had is lost. Workers that were behind copy their shards afresh.
That works even if every voter's folder is empty, once every worker runs, most with their folders, and some [have not crashed](vouching-for-the-last-writes.md), or else after `weir force-recovery`. `weir init` meanwhile only waits for that: it creates no cluster while most of the workers that are running have one.
If they were silent it does create one, and `weir status` then says that the voters are `turning away nodes of another`. Nothing is lost: stop all voters, move aside their folders and those of any workers that joined the new cluster, and start them.

Reads and writes then go on. Changes of the schema, of settings and of sequences, `TRUNCATE` and a staged `COPY` get `57P03` until at least half of the workers are with the log, or for an hour, since the rest
[may be serving without it](bugs/new-log-forgets-an-excuse.md). If they are gone for good, start workers with empty folders at their addresses.
Workers that were drained before are not waited for, and no new drain begins meanwhile.

A node that was away meanwhile may have entries that the log has gone on without. It has *parted*, and no write after the recovery depends on it:

| | |
|---|---|
| A worker | It serves nothing, no other worker reads or copies from it, and `weir status` and its own log say how far it had come. Once others serve every shard, it renames its store to `parted-at-POSITION-N` and starts empty. That folder has the only copy of the lost rows, and Weir never deletes it. |
| A voter | It is `recovering`, and `weir status` says whether to restart it, or to move its folder aside first. |

A worker whose store is over 128 elections older than the start of the log cannot be told from a parted one, and is treated as such.

Epochs are numbered by the clock, so a parted node can seem to be the newer if clocks were once ahead. Voters that meet one as they restart do not guess:
`weir status` says which nodes have `two histories`. Move aside the folders of those whose history has ended, and start them empty.

## Full disks

One full replica of three stops no write, unless another is being copied anew. It falls behind, and after `weir.give_up_after` it empties its store and copies its shards anew, if their other replicas are there, and one of them is sound. So it too gains by a later `DROP`. If it has used up its reserve but still keeps up, it may lack the room to compact, and stays full until further writes leave it behind.

A worker holds the room for its next flush, and some of its reserve, in a file that has no name. `df` counts that and `du` does not. If another program fills the disk, the worker gives the file up and can still
apply what frees its own room. If that program goes on to take this too, stop it and remove what it wrote.

Workers on one file system share half of its room. On a disk that is already full, deleted rows are compacted away in steps that fit in the reserve; a worker sizes its files for that when it starts.
After a failed flush, going on takes room for a second copy of the store.

## Damaged and stale stores

A store that has had to miss an entry, such as a load whose rows it could not read, is *stale*. The worker copies its shards from peers beside it, and deletes it when they are whole.
If the copy fails too, it is rewritten or begun again. A restart before the end goes back to the stale store and tries the log again. If no replica has served one of its shards for 15 s, and the log has a leader and still reaches back to the stale store, the worker restarts by itself, in the same process, and its clients must connect again.

With no room for two stores, a worker empties its own, but only once all the other replicas of its shards are sound and have read them through. If two lack the room:

| | Which goes first |
|---|---|
| Two stale stores | The one that lacks some of the other's shards, or else the older |
| A stale and a damaged one | The stale one |
| Two damaged ones | After 30 s, the one with the lower address rewrites the shards that a peer cannot read, and copies the rest. With no room even for that, both wait |

A worker with another cluster's folder logs `belongs to cluster`, serves nothing and changes nothing. A voter's folder on a worker, or the
reverse, is refused at the start, as is a folder that another process has. Give it the right folder, or an empty one.

## What faults and limits cost

Few of these were measured. [The journal](bugs/README.md) has the reasons.

| When | What it costs |
|---|---|
| Most voters restart, or the only one | No leader until a replica of every shard runs; then 1.5 to 2.2 s more. Two histories need an operator. With over half of the workers away, changes of the schema are refused for up to an hour |
| A voter of three is stopped or forced | A stop takes two more round trips and a sync. One that is forced takes part no sooner than 16 s after its start |
| Elections | A leader that dies just after several is replaced up to 4 s later. A restarted voter of five may take part after 3.2 s, not 1.2 s |
| A leader is new | For about 300 ms, writes beyond the first MiB wait. With no worker running, a new cluster is founded after 1.5 s |
| A slow disk or a busy shard | Heavy writes go at the pace of the leader's disk, and may pause for 3 s. A skewed load goes at its shard's pace, and other writes wait with it. A far slower replica is left out of a load, and copies its shards |
| A worker returns | Bulk writes run at a half to an eighth of their speed, and any write may wait 3 s. After a long absence it is healthy up to 15 s later. If all the others are silent by then, it changes no schema for up to an hour |
| A disk is nearly full | Its last 16 MiB to 1 GiB take no rows, it may rewrite much of its store each minute, and a write must fit uncompressed on most of its replicas. A worker holds the room for its next flush. With under 1 GiB free, a backfill or a copy starts a second later. A voter keeps up to 64 MiB in reserve. A disk under 25 GiB has smaller files even when empty |
| A store is repaired | Room for a second copy of it, also if it is only stale. A restart begins the copy again. Clients' scans get less of the processor |
| No replica serves a shard of a stale store | After 15 s the worker restarts itself, if the log can help it and its disk takes writes. Its clients lose their connections, and a copy begins anew. A silent voter delays that by 10 s |
| The log is out of reach | Views that read the time are one-off queries. After a second, open transactions of roles other than `weir` wait or get `57P03`, unless their bound is raised |
| A worker is cut off, or its clock jumps | Each read asks the leader for a position, or waits for the next proof |
| A worker is cut off or behind | A Parse of a statement that names a relation waits, and may get `57P03` |
| The workers are split | Those of the smaller side fail `/ready`, and one that is in doubt probes every other once a second |
| The schema changes | Most changes ask every worker, and wait for the open transactions that have used the relation, or 10 s for a silent worker. Its writes are held back for rounds of 250 ms and more |
| A worker is short of memory | A page may be read twice, and an unnamed statement parsed twice. Behind hundreds of clients that read nothing, a large answer can wait 3 s. The caches shrink further |
| Hundreds of statements run on a small worker | Further ones start in turn. Once the running ones have filled it, each role can start only a few more. The rest wait, and get `57P03` after 30 s. That reserve takes 6 MiB at 128 MiB. A commit waits its turn too, for up to 30 s, but is never refused. With the new allocator too, 300 or 800 clients ran 10 to 30% fewer transactions at 128 MiB |
| A write is large | Beyond 4 to 16 MiB over all indexes, a flush and an fsync at each replica. Misses wait while it is applied. The smallest node limits its size: to 19 MiB, at 128 MiB |
| A row is large | Beyond about a 400th of `--memory` it is read twice for each use, and its readers take turns. At a small voter, a worker that is slow to take a large entry delays others' for up to 6 s |
| A `LIMIT` leaves the order open | It takes the first rows by key, and reads all the candidates if no index has that order. In a block or a pipeline that goes for a materialized view too |
| A regular expression's groups are wanted | The match is walked once or twice for each part, and a group that is repeated very often may pass the limit on work |
| A backup is restored | A `CHECK` that calls a function, casts or makes an array is not applied to the rows again. An index with such a condition takes one more pass over its table |
| Sequences | An entry of the log for each `setval`. A round trip to the leader for each statement that draws, unless `CACHE` is above 1 |
| Entries of over 256 KiB reach a voter | They take turns to arrive, within an eighth of its memory or else alone. Those that wait for verdicts have another eighth, and so have those on their way to other nodes. A node that reads nothing of one for 3 to 6 s is hung up on |

## Further rules of 0.4.0

- **Leaders.** A leader hands over within 5 s if another voter reaches a majority three times as fast, and 3 ms sooner.
- **Locks.** A new leader waits 10 s for a silent worker's locks, in the tables where it locked rows in its last two seconds. It does not know which rows, and the worker may only be paused. The wait ends when the worker is back, even as a new process.
- **Receipts** exist only on Linux. Voters that are forced past a node, or find a worker at a new address, wait until 16 s after their start, so that receipts on other machines have lapsed.
- **Copies of the log** are on the three oldest workers that are up, in different zones where possible. They are synced ten times a second, and no write waits for them. Another worker takes over when one is down or full. A damaged copy counts as none, and is made again.
  A copy grows only to an eighth of the free space, and is removed if rows need that space. It goes into a `parted-at-*` folder with the store.
- Voters do not wait for a worker whose shards had all been copied elsewhere. `weir status --json` lists those that they wait for as `awaited_workers`, and broken links as `cut_off` and `cannot_reach`.
- If no copy reaches from the workers' stores to the furthest entry, the log starts anew at a position where every shard is saved. With three workers or fewer there always is one.
- The rows of a staged `COPY` are not in the log. So neither the voters, nor workers that fetch entries from each other, go past one unless each of its shards has a replica with the rows. A forced log goes on from before that write. The same holds for a move of a shard to disks that are lost.
- A copy of a whole `weir up` folder needs no forcing. `weir force-recovery` also prints the silent nodes that may have later writes.
- **Full disks.** A `DELETE` may use the reserve. A replica that has used up its reserve is copied anew after 90 s, if its rows then fit. A write that a disk refuses is tried again every second. A voter exits if its file system reports a full disk only at fsync, since the pages may have been dropped.
- **Damage.** A worker scrubs its store at 1 MiB/s. A damaged RocksDB manifest is repaired from a copy. A worker that was away for a staged `COPY` copies its shards from the replicas that took it.
  Rows of a staged write count as lost only once every replica has answered. After a lost `COPY`, a read that finds its row by primary key still works. A lone voter that has lost the end of its log first tries to go on from the workers.
