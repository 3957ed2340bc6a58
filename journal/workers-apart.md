# Workers that are apart

**No change is replayed for a read, for another worker, or for a cell that is cheap to get again.**

Figures are single runs. Those of one machine had a load of 80 to 110 from other work, so trust their counts. A *row* is the unit of cost.

## The problem

On real machines workers are tens to hundreds of milliseconds apart. A key is wanted at one position and held at another, and a *private flow* replayed the entries in between.
That costs by the distance times the rate of writes, and an overload raises both. [At full size](where-the-time-goes.md) private flows rose 35-fold from 120,000 to 200,000 reads a second, and of 320,000 only 137,000 were answered.
Each flow had a bound, and their sum had none.

To see it on one machine, 16 workers were stopped and continued at random: a tenth of the time for about 30 ms, and two of them three tenths for about 120. This kernel has no `netem`.
That showed the flows of new cells, and hardly any others, since a small site has few heavy keys. The simulator's scene `workers-apart` has real delays on its links, and twelve real workers showed the rest.

## Who replayed, and what each does now

| For whom | It replayed | Now |
|---|---|---|
| A new cell whose key changed while it was computed | From its fill's position to its hole | It is kept if the follower's tests show that it has missed nothing. Otherwise it is computed again where the hole begins, if it is dear or has missed twice |
| An asker that is ahead of an owner | The owner, up to 1,024 rows for each request | The owner waits 150 ms, and then declines. The asker of a heavy key tries both owners in turn, for up to 2 s |
| An asker that is behind | The owner, and then the asker | A dear cell already had its last versions. Beyond those a light key is computed there, and for a heavy one the fill begins again |
| An upquery beneath a fill | As if it were a transaction, for the key's whole cost | It may begin again, as its fill may |
| An operator, for a heavy group that a copy needs | Seconds of entries, at every worker with that copy | The copy is dropped. A key that can pay asks again for itself (`Fact::TooDear`) |
| A transaction, a watch, or an operator for a heavy key of its own | | The same, since they cannot move |

There was a second loop. An owner that was 200 ms behind said that it had nothing, so a third worker computed the heavy key. It now gives the head that it has.

| Other options | |
|---|---|
| Owners keep undo patches for every cell that is asked for | Dear cells have whole versions for up to 512 positions, and few askers were further back. Counted: 30 to 90 of 10,000 misses a second found no version, and those were of cheap cells. Not built |
| Fills use a few agreed positions, so that replays are shared | A read would wait for the next beat, and with no replays there is nothing to share. Argued |
| A lower bound for each flow | That was the last attempt |

## What each change gains

| Change | Setting | Before | After |
|---|---|--:|--:|
| No replay for reads and new cells (`9092851b`) | 16 stalled workers, 15,000 reads and 3,000 writes a second: private rows a second | 16,500 | 48 |
| | Keys computed again for it, of 4,100 a second | 13 | 53 |
| | The scene, with a switch for the old ways: private rows | 8,600 to 11,600 | 0 |
| | Twelve real workers, in an overload: reads answered a second. The later build also has other work on segments and heavy keys | 100,000 of 130,000 | 156,000 to 185,000 of 190,000 |
| Each late flow and each lane has its own part of the graph (`3f41c8ea`) | 16 stalled workers: late flows' rows, for each 100 of those in step. The later build has more in memory too | 8 | 3 |
| A follower that is 150 ms behind runs four times as long as it waits | Not measured by itself. Here workers compete for cores with each other, and not for their own threads | | |
| An owner that answers other calls gets eight times as long, and a slow owner of a heavy key is hedged by the other | Not measured by themselves. On twelve workers, hedges had been 30 to 80% of fetches | | |

With all of them, on 16 stalled workers that share six cores, at 20,000 accounts. The load goes on writing a tenth of what it offers, so writes take the processor from reads:

| Reads offered a second | 4,000 | 10,000 | 20,000 | 30,000 | 60,000 |
|---|--:|--:|--:|--:|--:|
| Reads; writes answered | 3,900; 420 | 10,000; 1,050 | 20,500; 2,100 | 24,700; 3,250 | 18,200; 4,450 |
| Operators' rows; lookups, for a write | 197; 0.67 | 197; 0.44 | 171; 0.30 | 170; 0.25 | 164; 0.15 |
| Private rows a second | 0 | 0 | 0 | 40 | 0 |

So nothing that following does for a write grows with the overload. We did not run the first build at these rates.

## Wrong guesses

- **That askers' replays were the whole loop.** With those gone, twelve workers still spent 14 to 18% on private flows, at up to 640,000 rows a second each, all for operators that were behind.
  They were pairs, as in a ranking of related tags. Each change needs the old count of two tags together, which is heavy. Its owner computed that seconds later, every worker with a copy of the ranking replayed those seconds to take it back,
  and the copy was billed 512 rows. Those flows also read further back than segments go, so their lookups went to files. That is the likely reason why late operators seemed to make eight times the lookups.
  The last row but one of the first table is for this, and so are [rankings that take differences](rankings-of-groups.md). Neither had been measured on real machines when this was written.
- **That a late operator looks up much more.** On one machine it makes about as many lookups in all as those in step, with a tenth of the rows, but that is why it was left behind.
- **That a ranking could not tell a group's row unless it had all groups.** That is needed only to tell that there is none.

One cliff was found by reading. Segments forgot their past 1.2 s behind the *store*, so a follower that had once been that late found none of its rows in memory, and nor did any fill. They now go by the cells' position.

## The rule of upkeep at many writes

A read forgave all that its key had cost, and a shape was charged at most its price for a batch. So a key that was read once between two batches stayed followed at any cost. At 50,000 writes a second every batch is a large one.
Now a read pays one price, and a key or a shape goes once eight batches in a row have cost more than their reads saved. One large write still decides nothing. No run here had batches that large, so only unit tests show this.

Prices may also be too high, since following a row takes 1.5 to 2.5 µs and computing one 0.5. With a quarter of the prices, in closed loop:

| | Operators' rows; lookups, for a write | Keys computed; heavy keys fetched, for a read | Following, µs for a write | Reads a second |
|---|--:|--:|--:|--:|
| As they are | 157; 0.24 | 0.25; 0.008 | 326 | 16,800 |
| A quarter | 102; 0.16 | 0.25; 0.022 | 313 | 15,900 |

The counts gain and the times do not, so prices stay. It is worth trying again where entries are full.

## What following costs

With 16 workers and about 50 writes in a batch, in µs for a write at each worker. The workers share the processor's caches, so all of this runs cold.

| Operators | Patching | The sieve, and starting flows | Reading notes | Remembering changes on paths | Tests for tables' cells | Making graphs, and sweeping | All, with the rest |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 7.9 | 2.2 | 2.1 | 0.6 | 0.8 | 1.4 | 1.5 | 19 |

What a worker pays whatever it holds is the middle four, 4.9 µs. **The goal of 1 is missed,** and nothing was done about it: the profile is flat, with no function over 3% of following.
Operators cost a write about 170 rows on all 16 workers, or 85 for a read at two reads a write. With 48 workers and few reads it was 105.

**The write-heavy runs that fell 10 s behind** did not do so again. 48 workers, offered 1,500 writes and 750 reads a second, had a queue from their first half minute, and were working it off at 3,000 writes a second.
Following was 18% of their time, keeping segments 16%, and no follower was far behind. So the likely cause was a cold start, with slower loading of segments, and an open loop that never got its queue back. That was not proved.

## The law of moving windows

It read 1,341 rows against a bound of 400, but only with resident rows. We had blamed the rule of upkeep. The small key *is* computed again once a round, but that reads 71 rows.
The rest were groups of a topic and a serial that were added up on the spot, from the whole list of their topic, at each lookup. That is now done for such a group only if its list is very short, and the law runs as rows are kept by default.

## What stands in the way

- An operator's replay for a heavy key of its own is not charged to that key, and holds up the operator's other keys.
- A copy of a heavy key is paid for by every fill that reads it, although one fetch could serve all the fills at a position. At 50,000 writes a second a whole ranking would take an eighth of a core at each worker (projected from 4 µs a vote).
- Where a round trip takes over 4 ms, nearly every lookup leaves its operator behind. Each late flow still parses all the notes of its entries.
