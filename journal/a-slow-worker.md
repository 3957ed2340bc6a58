# A worker that is slow, but alive

**Partly superseded** by [one hop](one-hop.md) for forwarded reads. This rule now applies only to lookups in the store.

With one worker of eight running for 2 ms in every 20, the read p99 of the other workers' clients rose five or six times. The aim is twice.

Every defence waited for silence: 25 ms for a home, 20 ms for a merger, at least 15 ms for a store lookup. A worker that
answers every 20 ms mostly slips under them, and a home's answer ended its avoidance at once. This was read from the code, not traced.

## Options

| Option | Outcome |
|---|---|
| Fixed delays alone | Measured, below. |
| Shorter delays, or ones that follow the round trip | Not tried. Each read would still wait before it turned elsewhere, and giving up early on homes [doubles the work under overload](raising-the-held-rate.md). |
| The leader calls a slow worker down | Not tried. It moves mergers and feeds, which is a high price for a wrong guess. |
| Each worker compares its peers, and passes over a laggard | Measured, and kept. |

`Promptness` keeps a moving average of each peer's time to answer. A peer above twice the median plus 2 ms gets about one call in 100 ms,
until it recovers. Homes, store lookups and reads at the mergers each have their own. A key whose home lags goes to the replica that would
succeed it, so the workers still agree on where it is held. Only the choice of peer changes, never an answer. The constants are first guesses.

## Figures

`make bench-faults` on a quiet 32-core machine, at `5434c57` without and with the change, in alternation. Each run was offered 70% of its own peak.

| | Fixed delays | Passing over a laggard |
|---|---|---|
| others' read p99, calm → slowed, ms | 4.6 → 31.0; 5.0 → 29.7; 5.5 → 27.6 | 4.9 → 18.9; 6.4 → 14.7; 4.4 → 10.0 |
| times normal | 6.7; 5.9; 5.0 | 3.9; 2.3; 2.3 |
| others' write p99 while slowed, ms | 23.0; 22.7; 22.8 | 24.1; 21.1; 18.6 |
| peak reads/s, with no fault | 264,925; 277,822; 245,182 | 255,994; 262,930; 257,376 |

The tail is halved, and **the aim is still missed.** The median peak is 3% lower, which is within the spread, so a small cost is not ruled out.

What remains was not traced. The first suspect is the whole views: the slow worker keeps one of the two copies of some partitions and may
be a merger, and the keyed views wait up to 15 ms for them. The second is that its keys have to be filled again at their next homes.

It was [later put down](what-a-fault-costs.md) to the calls that a laggard still got.

## A measurement that failed

To save time, the first comparison skipped the search for the peak and offered 185,000 reads/s to cold views. After 12 s of warming up the
clients were still over a second behind, so the calm p99 was 1.3 to 2.1 s and the six runs said nothing about the fault. The search is also
what fills the views: with `--rate`, give a long `--warm-up`.
