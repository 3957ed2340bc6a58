# Half of the workers for a migration, and over half for a read

**Problem.** A read under a raised staleness bound must miss no completed migration. [The first rule](freshness-proofs.md#an-outage-with-a-worker-away) had it ask every worker that was running.
So one worker that died with the voters stopped all such reads, and a cluster whose first workers had all been replaced served through no outage.

For any split of the workers, [either the side without the voters may read or the other may migrate](bugs/new-outage-with-one-worker-away.md). We had chosen the migration, and now choose the larger side.
The price is no DDL while most workers are away. The rule and its argument are at the top of `cluster/src/news_quorum.rs`.

## Options, all argued

| Question | Options | Chosen, and why |
|---|---|---|
| Who counts the half | The gateway calls every worker. Or the leader does, from the reports that it has anyway | The leader. One more position rides in each proof, so DDL has no new message and no new wait |
| How members change | Each change waits for the former members, and holds back later migrations. Or the log names both sets for a while | Both sets. Readers then need both majorities, so migrations can go on by the former, and the next set can be replaced at any time |
| Who is a member | All that are not silent. Or all that have shards | The second. With the first, three workers shrink to one in two minutes, and when that one dies the other two can change nothing |
| A log that goes back | Keep a summary of every past set, as before. Or have the former members sync each change. Or keep the largest size | The largest size. The summary is what stopped a replaced cluster from serving. A sync would hold each change for a flush, and does not help against snapshots. The size still protects a cluster that has shrunk |

## What checking the first design found

- **Counting by id is wrong with one copy.** Of four workers, a copy of the first and the last are half, while the original and the other two are over half. So members are whole addresses, and a move is a change of members.
  If most move at once, no half is left at the old addresses: see [below](#when-most-workers-move).
- **A forced log cannot know that it has passed a later set of members,** since all who knew may be silent or restored. Hence the 15 s after an epoch, and the short lifetime of a small roll call.
- **The worker that calls the roll for all may be the dead one.** Each reader now turns to the next.

The first version gave the hour only to *over* half of the largest size. A test showed that three workers, which are four while one is replaced, then had only 15 s ever after, with one down. Half is now enough, and an epoch waits for over half instead.

That wait then went by address too, and so lasted an hour when half of the workers had moved while the voters rebooted. A test of real processes hung on it. It now takes the same evidence as a move.

An independent test then read a view as an earlier change had left it, after a later one had completed. The earlier had ended in `40003` when most workers were cut off, and had been left to the cluster, which was refused like any client.
So it was still to come when the workers returned, and raced the next. A migration that is in the log now goes on without half of the workers, and only its completion waits for them (the scene `change-in-doubt`).

## When most workers move

At first ids counted if most members had moved, and after an epoch. That let copies of most folders complete a migration which their originals, cut off from the voters, then missed. Release 0.3 had no such hole, and the manual could only warn of it.
An old address now counts as having heard only when its process is known to have ended.

| Evidence, all argued | |
|---|---|
| Another worker reports from that location | Taken. It costs nothing |
| The moved worker can listen at its former address, and reach itself there | Taken. It is one field of a report |
| An operator's word, `weir forget --moved`, or the hour | Taken, for all other moves |
| The old address refuses connections | No: a firewall that cuts the original off can refuse them too |
| The folder is no copy, by its mark | No: a snapshot of a volume keeps the mark |
| The folder was stopped cleanly | No: the original may have started again since. The log would have to record each life of each worker |

The price: after most workers move to other machines at once, DDL needs that command or that hour. Reads and writes go on within 5 s as before. The scene is `change-through-copies-of-all`.

## What is weaker

Workers whose joining a restored log has forgotten can serve their own schema for an hour, if they are over half of the workers that they know. The first rule refused them, and with them every cluster whose workers had been replaced. No write is at stake that was not lost already.
They are now [refused again](bugs/new-forgotten-workers-serve-an-old-schema.md), unless most of the earlier workers have left.

## What stays

`roll.rs` and `memberships.rs` hold until a cluster has its first quorum, since a worker of release 0.3 goes by them. They can go with the next format.

## Scenes that changed

| Scene | Demanded | Demands |
|---|---|---|
| `change-while-cut-off` | One worker of four completes a change, and the others refuse reads | One is refused, and the others serve. Two complete it in the same times as before, and the others refuse. It takes two restarts, not one, to end the roll calls |
| `change-through-last-worker` | The last worker changes the schema | Two of four do. One does only after two others are forgotten |
| `change-through-returning-worker` | After one other has heard of it, the returned worker alone is enough | It needs that other for each change |
| `change-through-copy` | The copy and one other worker are enough | They are refused, and the originals serve. It takes two others |

Each rule has a planted bug (`missing_a_change_of_the_schema`, in `tools/simulator/tests/planted.rs`).
