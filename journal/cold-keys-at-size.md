# Cold keys at size

**Partly superseded** by [owners](owners.md), which decides who holds a key.

## The problem

In [the full run](on-separate-machines.md#run-3-the-full-run), rankings took seven minutes to warm, the largest keys of 27 views took minutes each, and a read made 27 lookups. There were three causes.

1. **A long key was one task.** The largest topic has 2.3M stories. Its keeper looked their counts up in rounds of 256 to 512, and each round waited for the slowest of 50 workers.
2. **Every worker computed each medium key.** A topic of 100 stories is light, but takes a request to nearly every worker. 50 workers made 50 times those.
3. **All the largest keys had one keeper.** Topic 1, tag 1 and account 1 are one value, and so had one home.

`scripts/cold-keys` reproduces the first two: 2M stories, 24M votes and 10,000 topics on 12 workers, which share 8 cores. All its figures here are single runs on a very busy machine, so trust the counts and the ratios.

## What each change gained

| | Before | After |
|---|--:|--:|
| *Scattering.* The largest topic's first page, of 150,000 stories: seconds; processor; sends | 1.92; 7.6; 10,640 | 0.21; 1.3; 212 |
| The largest tag's, whose stories come in no order | 1.51; 5.3; 10,479 | 0.20; 1.2; 229 |
| The largest topic's total of votes | 1.49; 4.6; 10,468 | 0.18; 1.3; 196 |
| The largest tag's related tags, over pairs | 2.68; 7.3; 8,950 | 0.33; 2.3; 300 |
| *Sweeps.* The ranking of all stories, which was already divided by shard: seconds of processor | 19.8 | 17.3 |
| *Counting a list without decoding its rows,* and selecting one row without a collector. The same | 17.3 | 15.3 |
| *Recalls,* with scattering and sweeps. 20,000 reads of cold topics: lookups; processor; the slowest read | 3.6M; 95; 7.0 | 2.9M; 73; 3.1 |
| *No shared pass.* The same | 2.9M; 73; 3.1 | 2.3M; 66; 1.9 |
| The same for tags | 3.0M; 91; 8.8 | 2.3M; 79; 2.1 |

A later run with no pass had 2.1M lookups, 73 s and 2.4 s for topics, and 2.2M, 86 and 2.5 for tags. So dropping the pass surely saved lookups and waiting, and perhaps no processor time.
Recalls were not measured apart from scattering. They can save at most a factor of the number of workers, and only on keys that many workers read.

On the hard site, with 100,000 accounts on 12 workers, 20 s after a start, a read went from 8.8 lookups to 6.8, from 2.2 sends to 1.6, and from 108 rows to 78. Its processor time went only from 655 µs to 617, and a second run, under the profiler, gave 683.
All these are of `1813f432` or just before it, but the site's, which is of `50d31bfa`. What follows those commits was tested, and not timed.

## A long key goes to its data

| Option | What became of it |
|---|---|
| Larger rounds, and several at once | Argued. It hides the round trips, but every row still passes through the keeper, at 3 µs or more |
| A pass over all shards for the whole ranking | It existed, up to `b9178191`. See below |
| Any idle worker takes a stretch of the list | Argued. Its lookups are still remote, so the messages go by the square of the workers |
| **Each row of the list goes to the worker that holds its partner** | Built. The keeper only hashes packed rows, and merges heads or partial groups |

A scan of all shards became the same mechanism, with a shard for a portion. A portion carries its route, so two builds need not plan alike. That is about 10 KB, so a list is scattered only from 2,048 rows, and 64 for each worker.

**The pass lost.** We expected a merge of two whole indexes to be several times cheaper than lookups. It was 8.7 µs for a story, and a scattered key was 8.8: half is the operators' own work, and the lookups of a long key are close together anyway.
The pass also read the rows of short keys for nothing, and readers waited for its sample and then for all of it. A pass that sent every key's head to its home would spare the short keys' messages, which bring a story to about 30 µs.
We did not build it. By Zipf's law over half of the rows are in keys that are scattered, and the rest are asked for over minutes. With data that is not in memory a pass may still win, since it reads the disk in order. That was not measured.

**What went wrong at first.**

- A portion that failed, or had too many groups, fell to the keeper, with all later ones of that worker. On 12 real machines `profile_admirers` and `tag_related` still took over 10 s. A lost portion now goes to the next worker, and a large one is halved.
- There, too, a sum of one table took over 10 s at first. We think that it queued behind `leaders_by_badges`, whose portions wait for remote lookups and held all the turns. There are now twice as many turns. Neither repair has been measured by itself.
- Rows were dealt by the first column of the partner's key. `thread_lurkers` reads an index that leads with the second, and made 452 remote requests where it needed none.
- A walk of an index with five values stepped through their lists one after another, and was charged one lookup for asking every shard. It now gives way to a scatter.
- Tests force tiny portions. A read of 15,000 rows then took a whole scatter for each few rows, and ran for minutes.

## A medium key is held by its home

Lowering the threshold for heavy keys would have cost each key a hole, a flight and two searches for a copy. A recall is one quick request instead, which the home answers at the asker's position. It replaces the lookup of the key's list, which that worker holds anyway.

Nobody knows a cold key's size, so workers go by the mean cost of its kind. With four workers three quarters of the lookups are local, and a recall would only add a hop. So the threshold grows as the remote share shrinks. That was argued: switching recalls off there showed no difference through the noise.

A copy used to be worth what its key had cost. One read of a total then paid for hours of following, on every worker. It is now worth one recall, except at the two keepers.

## A heavy row beneath many keys

Suppose that thousands of readers have each saved the hot story, and their saved stories are ranked by votes. Each of those keys counted that story's votes again, unless its worker happened to hold the count.
A group that proves heavy within an upquery is now asked of its own keepers, and its cost is refunded to the key above. `crates/weir/tests/heavy_keys.rs` counts that.

## Not built

- **Heavy keys on disk.** A head is of use only with every entry since its position, which a restarted worker does not have. The second keeper already covers a restart of one worker. After a restart of all, the site's 315 hottest keys took 6.4 s in all at 100,000 accounts, read one after another.
- **A direct path for one count.** In a storm of cold counts, the operators were a fifth of a fill, and the store a quarter. Three workers on 6 cores answered 84,000 misses a second.
- **Late columns.** The planner already leaves titles out of rankings.
- **Dividing one list.** Ten million votes of one story are still counted by one thread, and a feed is read by one. The store would have to say where a list can be cut.
