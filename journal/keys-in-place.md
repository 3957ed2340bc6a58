# Short keys in place, and where a miss is computed

All figures are single runs on a busy machine, or on twelve virtual ones, so trust the counts and not the microseconds.

## The problem

Over half of all reads miss at size. A key of a join or an aggregate took 20 to 40 µs however few rows it had, and then became a cell. At full size a read computed 0.36 such keys and made 1.1 requests.

We first counted, with counters by view and by index that were not kept. This is the hard site at 500,000 accounts on 16 workers, a minute from cold.

| For a read | |
|---|--:|
| Fills; those that waited | 0.62; 0.10 |
| The µs of a fill that did not wait, and of one that did | 72; 300 |
| Keys of materializations computed | 0.34 |
| Those that cost under 16 rows; under 64; under 256; more | 0.16; 0.14; 0.04; 0.006 |
| The µs of each | 27; 65; 195; 400 and up |
| Cells made | 0.67 |

Two rankings and a sum over an author's stories were nearly half of the keys, and all their rows were in memory. Medium keys, of 256 to 8,000 rows, took 3 µs of a read, so they were not the problem that we had guessed.

## The design

`upquery/in_place.rs` follows a route for a batch of keys with no future. Its rows lie side by side in one vector, and have only the columns that are read. `recipe.rs` lays each route out for that once.
It gives a key up on anything unusual: a row that is not at hand, over 512 rows, a wide row, or an expression that fails or is costly. So it has no rules for failures, memory, paging, scattering or transactions, and the operators decide those as before.

| Option | |
|---|---|
| The operators as they are, through the reader's snapshot and with no cell | A cell costs about 5 µs, and computing a key twice 20. With three keys in ten read again that gains nothing (argued) |
| Compile each derivation into a program of cursors | No second interpreter, but a group's row has a hidden state that no plan gives (not tried) |
| **A second, synchronous interpreter that may give up** | Chosen. [It was rejected before](reading-in-place.md#upqueries) as a second copy of the rules. It shares the collector, the best rows and the probes of referrers, and a test compares it with the operators' model |

A fill calls it for whatever a batch of lookups did not find, so the cursor never waits. The answer rests on the rows beneath the key. Any upquery also tries it first.

### When a key becomes a cell

A feed's ranking reads the keys of fifty authors, and most of those are shared by many feeds. So hot keys need cells.

| Option | |
|---|---|
| Once its computations have cost 64 rows, and then by the usual fetch | No gain: 39.8 µs a read against 39.6. A hot author was computed five times, and then asked of its owner, since only dear keys were left in the average that decides that. Requests to owners rose from 0.023 a read to 0.036. It was replaced before it was committed |
| **At its second computation, there and then** | Chosen. It uses the table of keys that back off, and makes no cell if the key may have changed meanwhile |

### Traps

| Trap | |
|---|---|
| A lookup may patch the segments, which evaluates expressions | No lookup is made within the limit on fuel |
| The rows beneath would count as waste, and teach a view a ranking | They are grounds, and not rows that were read |
| A watch must be told of a change | Its fill takes no key in place without a cell |
| A window changes with no write | A route that reads the time has no recipe |

No bug was planted in the simulator for these. A test of the laws reads a key after changes beneath it, and gets a wrong sum if the answer does not rest on those rows.

## What it gains

50,000 accounts on four workers, at the peak after 40 s. It is one build, with the shortcut off and on, for keys of up to 128 rows.

| | Off | On |
|---|--:|--:|
| Reads a second; workers' µs a read | 108,000; 39.4 | 121,000; 37.1 |
| Operators' cost for a write; patches | 145; 10.1 | 121; 8.9 |

With 16 workers, upqueries fell from 0.34 a read to 0.13, and cells made from 0.67 to 0.48. That build also loaded segments sooner, which is a part of the gain.
A key in place takes about 15 µs where we had reckoned on 4. A quarter is lookups, and the rest is flat: code and recipes are cold, as all else is.

## A longer head outdated its own answer

A scan that reads past a head asks for a longer one, whose cell replaced the shorter and ended its version. So the answer was outdated when it was cached, as was every other answer over that list.
A test of ten thousand reads of one key showed it, by failing one run in ten. The longer head now goes on with the version (`Head::succeed`), as a head that is widened from its reserve always did. Its gain on the site has not been measured apart.
It may do so only at a position that the cache has reached, since the rows could otherwise change and change back unseen. No test forces that case.

## Where a miss is computed

Counted on three of twelve machines, with 12 million accounts and 100,000 reads a second:

| Of all reads | |
|---|--:|
| Hit at the gateway | 0.25 |
| Forwarded; of those, hit at the home | 0.37; 0.10 |
| Filled at the gateway, since all is resident | 0.21 |
| Since it is the home, or the home was passed over | 0.09 |
| Since the key had been bought | 0.06 |

**The rule for resident statements stays.** It is most of why misses rose from 47% to 58%, but two thirds of its fills are of one story, and take 24 to 38 µs there. By the profile a forward costs both workers about 35, and the home would still fill most of them. We did not run it switched off.

**Some bought keys were a loss.** By the counts, a gateway bought a topic's ranking, could not keep a copy of it, and so made a fill and a request for each read. Its home had the answer.
So a fill that fetches anything now uses up the rent, and the key is forwarded again until that has been paid anew.

| 16 workers on one machine | Forwarded | Requests | Fills that wait | Cells made |
|---|--:|--:|--:|--:|
| At the peak, as it was | 0.63 | 0.42 | 0.116 | 0.59 |
| With no key ever bought, which bounds the gain. Hot keys would overload their homes | 0.68 | 0.38 | 0.083 | 0.47 |
| Rows in files, at 5,000 reads a second, as it was | 0.86 | 1.61 | | |
| The same, with the new rule | 0.87 | 1.56 | | |

The rule's own gain is within the noise there, since few keys are bought in a minute at such rates. From the twelve machines' counts we reckon it at 3% of a read. It has not been measured on them.

## What stands in the way

- **A fill that waits costs over 200 µs,** and a third of fills wait on those machines. Two thirds of all fills' time is theirs.
- **Replies to one's comments are a quarter of the remote lookups of light keys.** No worker has room for that index. 63% of those lookups find nothing, and a third of all such. A mirrored filter of an index's keys would spare them for two bytes a key, which we reckon at 4% of a worker's time. It was not built.
- A route could fetch what it lacks and be followed in place again. That would spare the operators' futures, and we reckon 2%.
- A worker with five threads showed no contention in a fill. No function of one has over 3% of the profile.
