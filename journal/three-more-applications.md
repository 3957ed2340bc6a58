# What three more applications showed

**The problem.** Every view of [the corpus](plans-for-real-views.md) kept law 9, but each had been tried alone, on small data, and with its lessons already learned. So three
applications were written without sight of the planner: a team chat, a code host and a music service. Each has about 2.7 million rows and 19 views, and was driven by `pgbench` at 40 reads a write.
They are not in this repository. Each defect below has a small test that is.

No statement was refused, and 1,063 sampled answers equalled PostgreSQL's. But **in two of the three, one or two plans took over four fifths of the time**, and none of those had drawn a notice.

| Statements a second | Before: first 30 s; next 60 s | After: first 30 s; second minute | At 4 reads a write, after |
|---|--:|--:|--:|
| Chat | 5,500; 7,300 | 11,100; 17,500 | 12,100 |
| Code host | 1,400; 1,200 | 3,200; 41,700 | 12,600 |
| Music | 1,090; 850 | 19,600; 55,800 | 15,500 |

These are single runs, and only their orders of magnitude can be compared. Before was on five cores of a busy machine, with 24 clients and workers of 1 GiB. After was on six cores of an idle VM,
with 48 clients and 4 GiB. On the busy machine, PostgreSQL with plain views and ordinary indexes gave 137, 629 and 149.

## The plans

| What happened | Why | Now |
|---|---|---|
| A friends' leaderboard walked the whole season in order of points, to find six players. It began when a global leaderboard made that index. | Each column of the key `user_id, season` was taken to lead to a short list. | Part of a key is taken to lead to a long list, unless the table's primary key starts with it. |
| A `max` over a join took up to 81 s. | It was looked up for each group, which is quadratic. It was not stored, since the leader could not check it. | It is stored: see below. |
| A lesson made its read 25 times slower, for 90 s. | The first stored table of a chain was used as soon as it was built, though only the last had an index for the key. | A plan that scans is compared with the one that reads no stored table. |
| A read with `now()` in its own `WHERE` was never learned, though `EXPLAIN` said that it would be. | It was a one-off query, and only fills teach. | It is a fill whose answer is not kept. |
| Until they were learned, a count and a page each computed every column of every row of their key. | A view is pruned for all its columns, and a sort came last. | A count drops the joins that it does not read, and a sort goes beneath the outer joins that give it no key. |
| `count(*)` and `max(at)` in two subqueries had a stored table each. | They were advised one at a time. | The advisor plans a view twice, and merges such siblings. |

For the first we also considered racing the two plans on each miss, which needs no guess and costs at most double. It would be a second way to run a program, for one known case.

## A `max` of a join

When the greatest row of a group goes, the gateway looks up the next, with its own changes laid over the source. The leader has no store, so it must take that answer or refuse the write.
It used to take it only if the source followed one table, since the changes to any other may come out differently when the leader derives them again.

It now derives them, and compares. If the source's changes are those that the gateway saw, the answer stands. That replaced three special cases, and holds for any source. **We had feared more
conflicts,** and at first stored such a `max` only for a read that had proved wasteful. But a change that makes the comparison fail has nearly always touched the rows that were read, which was a conflict
already. And the plan that avoided it built a stored join of its own. Nine writers on six groups made 51,208 writes with no error, beside 4,452 reads that each equalled their query.

The price is in the build, which looks each group's value up with a query of its own. For 400,000 rows that was 22 s on eight cores, of which an eighth is planning and a quarter waking threads. One query for a batch of groups should halve it.

## Caches that collapsed

After two minutes the chat's caches fell from 520 MB to their floor of 151, and stayed there. They had grown until the process reached its target, into room that a flushed memtable had just left.
When the memtables came back, the caches evicted. But entries are small and scattered, so that freed no page, the process stayed too large, and they evicted again.

| Option | |
|---|---|
| Make the caches' room a fixed function of the resident size | It cannot wind up, but each flush would move it by twice the memtable. Argued. |
| Hold the caches' size while the process is near its target | Whatever a large statement had pushed out would never come back. Argued. |
| **Stop their growth an eighth short of the target, and remember that size** | Chosen. |

Side by side at 1 GiB, one run each, the caches then stayed at 321 MB, where the old ones went from 403 to 263 and then to 452. The rates after two minutes were 14,000 and 11,600, and in the last minute 13,100 and 11,900.
The same change gave cells two thirds of the room in place of a half, since a personal answer was hit less than one time in ten. We did not measure the two apart.
The room that is left also takes bursts: with full caches and sixteen clients building large values, workers of 512 and 1,024 MiB peaked at 510 and 1,032, where they had at 565 and 1,132.

## How far apart entries are

These clients read and write on the same few connections, so a write's wait is time in which no read is sent. A busy cluster spaced its entries by 6 ms, which was [chosen](many-writes.md) with separate connections for writes.
We switched the interval every 4 s on one warm cluster of five cores, four times each, with 64 connections. The figures are thousands of reads a second: the mean, and the least and the most.

| Shape, reads a write | 6 ms | 3 ms | 1 ms |
|---|--:|--:|--:|
| `count`, 40 | 124 (111–136) | 117 (106–128) | 111 (99–128) |
| `ranked`, 40 | 93 (81–106) | 103 (89–121) | 93 (82–114) |
| `merge`, 40 | 43 (37–47) | 44 (42–46) | 39 (37–40) |
| `count`, 4 | 26 (17–31) | 29 (21–35) | 28 (21–34) |
| `ranked`, 4 | 20 (16–24) | 20 (16–25) | 20 (13–23) |
| `merge`, 4 | 24 (23–24) | 30 (27–31) | 30 (27–32) |

We had expected a large gain, and only the last row is beyond the noise. A write takes 4 to 9 ms even at the shortest interval, since it passes four busy threads and a disk. The interval is now 3 ms.

## What is left

- **Learning takes from half a minute to over two under saturation,** and meanwhile costs half of the throughput or more. The chat's longest lesson, buckets for unread counts, then spared almost nothing.
- **A write costs about 2 ms of processor time** under the music service's 34 stored tables, ten times what PostgreSQL spends with none. A third is RocksDB's memtables, flushes and compactions, and a sixth is deriving the changes.
- A change to a column that a view does not read, such as `last_seen_at`, still outdates its answers.
- `LIKE 'ab%'` is no range of an index.
- A thread with over 256 followers keeps suspending the ranking of each follower's threads.
