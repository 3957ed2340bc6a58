# Why sixteen workers pay more for a read, and which misses stay at their gateway

All figures are single runs on a machine with three to five times more work than cores, built with no link-time optimization. A read took 180 to 500 µs there, so trust the counts.
Two runs that are compared ran at once, on the same six cores.

## Where sixteen workers differ from four

At 500,000 accounts [a read takes 42 µs on four workers, and 85 to 107 on sixteen](figures-before-0.4.md#at-500000-accounts). This is sixteen at 200,000 accounts and 12,000 reads a second, two minutes after a start.

| | Share | For a read |
|---|--:|---|
| Messages, the runtime and clients' sockets | 27% | 0.52 forwards, 0.08 remote requests and 1.25 sends. Four workers [forward 0.02](a-home-for-each-key.md#runs) |
| Following, patching and reviewing segments, and the stream | 21% | Each worker pays for each entry |
| Upqueries, fills and resident rows | 23% | 0.60 fills, 8 lookups in memory and 0.07 in files |
| Sessions, and the cache of answers | 15% | |

So the store is not the cause at this size. Half of the reads make a trip, and sixteen workers each follow the stream. Outside those the profile is flat.
We could not split the factor of two between them: four workers were not profiled beside these, and at so low a rate the costs of each entry and packet count for more than at the peak.

## The problem

A gateway filled a statement itself if all its indexes were resident there. Counters by view, which were not kept, showed what that misses. These are from 50,000 accounts:

| View | Share of forwards | With forwarding off, its fills that fetched | Why it was forwarded |
|---|--:|--:|---|
| A story's page | 12% | 0.6% | It names an index that is not resident for its key, and seldom needs the store for it. We did not find which |
| An account's karma; an author's best | 9% | none | Their keys are [computed in place](keys-in-place.md), so no worker has their index |
| Three feeds | 7% | 0.3% | Their first list had no mirror. A read that is forwarded counts for no use of one |

## Options

| | |
|---|---|
| Follow each index's recipe down to its sources | It mends only the second row. And a ranking of a large topic has resident sources, but four in five of its fills at a gateway fetch. Not built |
| Begin each fill here, and forward it once it would wait | It needs a new kind of fill, and wastes a start on every statement that is rightly forwarded. Not built |
| Count a forward as a use of the mirrors that it lacked | It would change which segments a full worker keeps, which we could not try at size. Not built |
| Forward nothing | Tried, below. A fifth of its fills fetched, against a seventh. That lasts until all is mirrored, and at full size it never is |
| **Buy a key with no rent, for as long as such fills seldom fetch** | Chosen (`views/src/home/policy.rs`). It is one counter for each statement |

A cheap statement is filled at its gateway while under one of those fills in 16 fetches anything. Otherwise about one miss in 128 is *ventured* so, to find out. That wastes at most 1 µs or so for each forward, if a fill that waits costs 140 µs more.
The rule for resident indexes stays, since it holds from the first miss, and also for a statement whose hot lists are fetched to make cells.

## What it gains

Sixteen workers in closed loop, with `scripts/site --depth 16 --together 8`. The builds that they are compared with had the counters by view, which cost a lock for each read.

| For a read | Forwarded | Fills | Remote requests | Sends | Operators' cost | µs |
|---|--:|--:|--:|--:|--:|--:|
| `SCALE=5 MEMORY=768MiB`, after 70 s: before | 0.55 | 0.56 | 0.070 | 0.65 | 5.9 | 185 |
| With ventures | 0.43 | 0.60 | 0.072 | 0.60 | 5.9 | 181 |
| `SCALE=20 MEMORY=448MiB`, which is short of memory, after 110 s: before | 0.61 | 0.60 | 0.21 | 0.81 | 6.8 | 255 |
| With ventures | 0.54 | 0.63 | 0.21 | 0.79 | 6.4 | 239 |
| The first setting at a busier time: before | 0.59 | 0.58 | 0.10 | 0.73 | 6.1 | 240 |
| With no forwarding | 0 | 0.77 | 0.16 | 0.37 | 7.2 | 227 |

So 12 to 21% of forwards go, for 4 to 7% more fills and no more requests. **The gain in time is within the noise.** At the twelve machines' prices it would be 2 to 3 µs a read, and a trip for one read in ten. No answer was wrong or stale.

## What stands in the way

- **With no forwarding sixteen workers were no slower,** though they were still loading mirrors. Where memory is plentiful, the third option above may be the larger gain.
- **Three guests in ten wait** for their home to reach their floor, each in a task.
- **A fill that waits** is still the dearest thing that a read can do, and was not made cheaper.
