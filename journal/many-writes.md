# Many writes at once

## The problem

At 50,000 single-row writes a second, with as many reads, write p99 was over 0.5 s and read p99 up to 2 s. The first guess was
that feeds of whole views stop for lookups at every position, and so fall further behind the more there is to do.

## Where the time went

Timers were put, for the while, at each stage. They gave the *age* of an entry there: the time since the leader stamped it. This is
one run on 10 cores of a busy machine, with eight workers of two threads and 14 views. Each figure is the mean and the p99, in ms.

| | 18,000 writes/s (8.7 cores used) | Closed loop: 19,700 (9.4) |
|---|---|---|
| age when handed to the feeds | 6; 22 | 15; 53 |
| age when stored | 9; 35 | 25; 95 |
| one run of the front page's feed, lookups before it included | 0.9; 10 | 2.1; 23 |
| changes in such a run (a count) | 23; 76 | 45; 217 |
| age at the front page's merger | 18; 67 | 93; 161 |
| a commit, seen from its gateway | 14; 35 | 25; 76 |
| write p99, seen from the client | 117 | 647 |

**The guess was wrong.** A feed that is behind takes longer runs, and they stay short in time. Feeds were 9% of the workers' processor
time and mergers 2%. The rest was flat: 14% reading RocksDB, 12% lanes, 10% sending, 9% running writes, 7% storing them. The cores were
simply full, and then a view's lag is that of the slowest worker but one, with a round trip to a store on top.

Three things turned a full machine into long waits.

- **One conflict sent sixteen writes apart,** each with a round trip of its own while the pipeline stood behind them. Between one and
  two commits in a hundred lost, and sixteen round trips are the p99 above. A batch is now tried again, and only batches that keep
  losing send writes apart: one, then two, up to sixteen.
- **Writes read at the stream's head,** which the stores take some milliseconds to reach, and batches first waited for the session's last commit to come down
  the tree. A first attempt now reads where this worker's store is. It is a few milliseconds staler and so loses a little more often;
  a session whose batch has lost goes back to waiting for the next sixteen.
- **The gate gave up on whole views after 25 ms,** which a busy cluster often needs, and then ran ahead of all of them. A pipeline then
  waits a view's whole lag at each read of one. It was made to wait 100 ms in a small cluster. It gives up only on the view that lags, and does
  not wait for that again until it is within the delay. Before, a view that lagged for good stalled every lane again and again.

A session that reads a lagging whole view still waits for it, and so does whatever it has pipelined behind that read. Avoiding that
would take keyed answers at past positions, which lanes do not keep.

Two other things were tried together, once, on a machine too noisy to show a gain: four tasks for connections on each thread in place of 64,
and feeds that do not yield between their steps. Neither was kept.

## How long the gate waits

With full cores the front page's lag was 93 ms on average and 161 at p99, so a gate that gave up at 100 ms kept falling off that cliff: each
read of a whole view then cost its pipeline the view's whole lag. Waiting longer slows no read, and only makes keyed views staler. Here are
`lanternpost rows --rows writes --write-rate 26000 --cores 12 --workers 8`, which is about that cluster's peak, in alternation on a busy machine.

| The gate waits | Read p50, ms | Read p99, ms | Write p99, ms | Reads that failed |
|---|---|---|---|---|
| 100 ms | 1,343; 7,340 | 2,474; 10,158 | 469; 959 | 0; 17,464 |
| 400 ms | 12; 6 | 406; 700 | 301; 250 | 0; 0 |

It now waits 400 ms. (In those runs a read also waited that long before it asked a merger, which was not kept, since it would slow recovery.)
At 22,000, below the peak, write p99 was 77 and 84 ms against 71 and 444. The cliff has moved and not gone, and the table below is from before this.

## At 50,000 a second, and the interval between entries

A 32-core machine, `af22787` against the changes above with the timers still in, one run each. Its host was short of cores: the last
column is how long they waited for it during a run of about 43 s. Every run reached the rate, and no answer was wrong or stale.

| Eight workers | Write p99, ms | Read p50; p99, ms | Closed loop, writes/s | Waited, s |
|---|---|---|---|---|
| before, 28 cores | 1,368 | 3,604; 5,145 | 48,040 | 162 |
| after, interval by load (1 to 6 ms) | 185 | 6.3; 371 | 40,222 | 131 |
| after, 1 ms | 346 | 3,523; 4,817 | 34,557 | 211 |
| after, 3 ms | 336 | 1,860; 2,785 | 26,680 | 235 |
| after, 10 ms | 130 | 5.7; 33 | 47,716 | 125 |
| after, interval by load, 20 cores | 713 | 7,012; 9,306 | 32,192 | 165 |

Latency follows the waiting about as closely as it does the interval, so **this does not settle the interval**, and the rule is
unchanged. The first and the longest can be compared: 10 ms took 20.3 cores against 22.2, and made a commit 21.5 ms against 17.2.
The closed loop may have become slower: 5 to 8% of its batches now lose, and what share lost before was not measured there. In the
two runs that kept up, the front page's merger was 31 ms behind the leader on average, and 53 and 62 at p99.
