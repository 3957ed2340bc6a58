# Misses that grow with the data

**Problem.** A warm read of a hot key, after a write beneath it, should cost within twice as much at ten times the data.
For several of the hard site's views it cost ten times as much, because nothing was materialized for them.

**How it was measured.** `scripts/python scripts/growth --scales 0.5 5` counts the fuel of such a miss, which is about its nanoseconds and does not depend on the machine's load.
It makes no write: each read has a parameter of its own, so it finds the cells but no answer.

| View | Before: small, large | After: small, large |
|---|--:|--:|
| `tag_related` | 2.3M, 14.2M | 3,880, 3,880 |
| `topic_untagged` | 1.3M, 7.7M | 3,536, 3,536 |
| `thread_lurkers` | 740k, 7.3M | 3,592, 3,592 |
| `story_audience` | 656k, 5.7M | 4,808, 4,808 |
| `story_fans` | 348k, 3.3M | 60k, 58k |
| `tag_supply_and_demand` | 35k, 281k | 14k, 45k, before a flag could lead a key |
| `badge_rarity` | 13k, 72k | 13k, 53k |
| `moderator_overruled` | 72k, 332k | the same |
| `suggested_follow_backs` | 3.3M, 32.9M | 525k, 4.8M |

The last four miss the goal. The answer of `suggested_follow_backs` has no limit, and itself grows from 4,777 rows to 44,059. `moderator_overruled` reads until it has a page, so its cost goes by how rare its rows are.
`badge_rarity` numbers the distinct counts, of which there are about the square root of the rows.

## The rules

- **Spellings become one** (`planner/simplify.rs`). `LEFT JOIN ... IS NULL` is an anti join, and a `DISTINCT` of unique rows is dropped. Then `EXCEPT` and `INTERSECT` are joins whose counts were already kept.
  A `UNION` is its first branch, and what each later one adds.
- **Pairs.** A many-to-many join of two tables is a derivation, keyed by both primary keys. An aggregate over it is then like any other. It was out of the question while materializations were stored, since one write can change any number of groups.
  Now only held keys change, and a key that does not pay its rent is evicted.
- **The shorter list.** A group such as (tag, other tag) leads to two lists, and there are no statistics. The upquery reads both until one ends.
- **What fans out needs more evidence.** One wasteful miss is enough for an index. With that rule, feeds whose usual miss is short learned materializations that every write had to follow.
  So pairs and shared sums are built only for a read whose misses average 1,024 rows, counting 16 empty ones beforehand.
- **A long fill teaches before it ends.** A fill goes on when its readers time out, and used to teach at its end. With millions of rows under a key that never came. It now teaches at 32,768 rows, and begins again once the lesson is learned.

## What it costs, and what was not built

The site ran for 10 s at 15,000 reads a second with 50,000 accounts. Upqueries computed 4.6M rows, and following cost the equal of 1.7M.

- **`tag_related` may cost more than it saves at that size.** Its operator looks up the old row of a group that is not held, which took about 700k rows, against an estimated 180k for its reads with no materialization. Those lookups are not billed to the key's rent.
  The run was short, so they may be part of warming up.
- **Merging siblings.** Following is spread thinly: the dearest materialization took 12%. By those counts, merging the rankings of stories by votes would save about 5% of following, and merging sibling groups under 1%.
- **Narrower indexes.** Going from 16.7 KB an account to 15 means leaving long texts out of indexes, at a lookup for each row of a page. That was argued, not tried.
- **A `min` or a `max` from a ranking's ends,** and **no materialization for keys that are always light,** were not tried.

## Lookups of a cold miss

A ranking's read no longer looks up again the rows that the ranking holds, and a join's sides whose keys are known are asked for in the first round.
Weighted by the share of reads, at 100,000 accounts, a cold miss went only from 44.4 lookups to 42.2. Most are those of rankings by a count, which need one for each ranked row.

A lesson that puts nothing on disk no longer waits behind the two that are building indexes. On twelve workers a ranking had still not been learned after warming. That cause was read from the code, and not reproduced.

`scripts/growth --scales 0.5 5` now lists one view, `moderator_overruled`, whose warm miss takes 4.7 times the fuel. It counts fuel and not time, and passes over misses under 40,000, so at larger sizes others may show.

## Where the site's lookups are

At 100,000 accounts we replayed 36,000 reads with the site's weights and skew on one cold worker, and counted the last three quarters. A read made 7.08 lookups.

| View | Share of reads | Lookups for each of all reads |
|---|--:|--:|
| `tag_top` | 0.5% | 1.22 |
| `topic_liveliest` | 1.9% | 0.87 |
| `topic_top` | 1.9% | 0.75 |
| `home_best` | 1.9% | 0.53 |
| `unread_count` | 5.8% | 0.23 |

About three fifths are first computations of rankings by a count, which take one lookup for each ranked row. We had expected poor plans, and found few. Two rules brought the total only to 7.02:

- **A sort for a limit goes beneath inner joins too.** It must then keep all rows, so the old plan is held in reserve for when memory is short. `community_stories` went from 50 lookups to 20, and `community_outsiders` from 44 to 10.
- **A miss that looks rows up for columns that its index lacks counts as wasteful.** The index is then widened if the read has its share of the fuel. `domain_stories` is too rare for that, and still makes 41.

A sketch of upper bounds on all counts would spare most lookups of a long ranking. It would have to be built by a scan and held by every worker, and a head keeps over 64 rows anyway. That was argued, and not built.

At scales 1 and 10, two warm misses grow by more than twice for each row: `moderator_overruled` from 170,000 fuel to 398,000, and `badge_rarity` from 20,000 to 84,000. Ranking the latter's counts by buckets would make each bucket a scan, so it was left.
