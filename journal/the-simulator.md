# The simulator

## The problem

The promises must hold when faults overlap, and the overlaps that matter are rare. Real processes meet a
few in an hour and cannot show one twice. So the whole cluster runs on one thread from a seed: the real
voters, workers and wire protocol, with the checker's clients speaking to them through `tokio-postgres`.

## Why not turmoil

The log's and the store's own tests run on turmoil, and it was the obvious choice. It lacks three things
that the fault model names. It can hold a node's messages, but not stop its tasks while its clock runs
on, which is the fault that a proof of freshness exists for. All its clocks run at one rate. And a crash
there always closes the node's sockets, which a power loss does not.

So each node has a paused-clock tokio runtime of its own, and the world gives each a millisecond in turn.
A pause is a node that gets no turn, and drift is a turn missed or doubled. TCP is 350 lines. This was
argued from what turmoil can do: no cluster was built on it, so there is no comparison of speed. In a
profile of one seed of 12 workers no function passed 6% of the time, and the first was a whole view's exchange.
A seed covers 30 to 95 simulated seconds. 260 of them took 7.1 s of CPU each, on an overloaded machine.

## Replaying

Node code takes its randomness from its `Host`, but tokio does not: the receivers of a `watch` wake in an
order drawn from the runtime's generator, which is seeded from the standard library's hasher keys, and
the call that would seed it is unstable. The simulator therefore defines `getrandom` itself, which fixes
every such key in every library. This was found by reading tokio, before any run had differed. Tasks are
numbered process-wide, so each seed has a process to itself. A test compares a digest of every byte that
reached a client, and when, between two processes.

A seed replays on one binary only. Almost any change to the system moves some message by a millisecond,
and the run is then another. The list of seeds that once failed is therefore a weak guard, and a bug gets
a test of its own where one can be written.

## What it found

| Seed | What happened | The fix |
|---|---|---|
| 138 | **A wrong answer.** A merger moves from position p to q in one step. A row that changed and changed back in between looked unchanged to it, so it vouched for all of p..q. A worker that held the other merger's edition from the middle was told "unchanged", and served that edition at q. | An answer reaches back only over positions that the merger saw, or at which every feed is known to have been still. |
| 76 | One wrong bit made a frame's length huge. The receiver waited for the rest, and kept telling the sender that it was alive, so a worker stayed behind the log for good. The frame's checksum covers only a frame that arrives. | The length is checked by itself. |
| 16, 63 | After a power loss, a worker that was behind the restarted replicas answered a lone write with `72000`, which no client is told to retry. | It is `57P03`. |
| 32 | A worker was drained and then cut off. It was removed, came back as a new member and was given shards, and `weir drain` waited for ever. | The command drains it again. |

The wrong answer showed in one of the first 400 seeds, since a client's read had to land on it. The
simulator now also compares the workers' editions of each whole view wherever their intervals meet. With
the fix taken out again, that caught the bug in 3 of 91 seeds.

The first runs had a blind spot: every table was so small that each scan, copy and backfill was one
page, and every index was dropped before anything had read it. Most seeds now have pages of one or three
rows, and indexes that are built under faults, slowly, and compared with their tables at the end.

## Planted bugs

Seven bugs can be planted, and a test shows that the checker reports each as the promise that it breaks.
The first version of that test failed: a change applied twice tripped an assertion in the graph before the
checker had judged a round, in 40 seeds of 40. That is the right thing for a node to do, but it says nothing
of the checker. So these tests restart a node that panics, and the checker then caught it on the first seed.

The hooks are behind a feature that no crate turns on, because Cargo would turn it on for `weir` too in a
build of the workspace. `make test` asks for it in a second command, which compiles again only the crates
from `log` up. `weir` does not compile with it.

## What it cannot find

Races between threads: a node's tasks interleave only where they wait. Anything in RocksDB or in the files
of the log, which are replaced. Anything that needs volume, such as full queues or a whole view too
large for the shelf. And whatever the checker's clients never send, such as COPY, sequences and windows of time.

## A planted bug that was caught by luck

`SkipCheckOfRelations` went uncaught in all 40 of its seeds after changes elsewhere. The build before them caught it in 2 seeds of 64, so the test had always been a coin's toss.
Other seeds would have passed it, and left it so. The bug shows only if a worker is cut off in mid-transaction, a column is copied meanwhile, and its commit then arrives before it has given up.

| What was tried | Seeds that catch it |
|---|--:|
| `outlast-a-lease`, as it was | 0 of 40 |
| The same, with twelve replacements of a column at once. The faults overlap, so the others seldom get on | 1 of 24 |
| One pause at a time, longer than the lease. That was the first guess | 0 of 40 |
| One partition at a time, of 3 s; of 5 to 10 s; of over 10 s | 0; 2 or 3; 0 of 40 |
| One at a time, of 6 to 10 s (`delay-commits`), with twelve replacements | **14 of 40** |

Without the bug, all 40 pass. The other three bugs that use only contests are caught in 14, 16 and 40 of 40.

Later none of the 40 caught it. Having the plant also turn off the expiry of commit requests was a guess, and did not help. Printing why each late commit failed showed three newer guards in its way:

- A request that has been sent expires in 5 s, and a migration passes a worker only after 10.
- A block's `INSERT` locks its key, and loses that lock with the worker's lease. A writer that idled for 16 s was refused for that, in every case of 6 seeds.
- The worker notes that its weak lock has lapsed. The plant had turned off only one of the ways in which it does.

So the plant now makes the worker overlook every lapse, half of the replacements have a writer that sends a slow batch, which locks no rows, and `delay-commits` pauses a worker for 12 to 14 s. **10 of 18** seeds catch it.
