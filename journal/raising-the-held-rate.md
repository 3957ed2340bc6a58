# Raising the held rate

**Partly superseded** by [pulling answers](pulling-answers.md). Lanes, and the forwarding and storm control that are described here, are gone.

**Problem.** The [baseline](baseline.md) held 10,500 reads/s on four cores, a quarter of its peak, and on keyed views less than
PostgreSQL. Profiles were flat, and most of a worker's time went to misses. The method is the baseline's. Each figure is one run, and
runs of one binary differ by a tenth, so only larger differences mean anything.

## Alternatives

Commit `c799829` has them all, behind `WEIR_TRY`. Peak reads/s, 14 views, three workers:

| | Keyed, from cold | All views | Miss ratio | Kept |
|---|---|---|---|---|
| baseline, in the same session | 39,225 | 47,363 | 18% | |
| that commit, two runs | 43,942 and 46,839 | 61,796 and 57,269 | 15% | |
| lanes follow the stream at once (`no-gate`) | 40,249 | 55,534 | 15% | no |
| entries 1 ms apart at any load (`no-pace`) | 39,815 | 54,719 | 16% | no |
| hot at a gateway after 10 reads, not 3 (`forward-more`) | 47,312 | 67,138 | 11% | as 8 |
| never forward (`hold-all`) | 58,408 | 77,845 | 17% | where the shard is local |
| RocksDB's clock cache (`clock-cache`) | 49,740 | 63,033 | 14% | yes |
| huge pages (`MIMALLOC_ALLOW_THP=1`) | 50,614 | 64,350 | 14% | no: a risk to `--memory` |

**Hold or forward** is the one clear result. Forwarding a key until it turned hot, and then filling it again, paid for both. A gateway
that has the shard now fills the key itself, so a crash also leaves the survivors warm. The price is that three workers do not pool their
memory. Larger clusters still forward for shards that are elsewhere; that case was not measured apart.

The gate and the pacing gained little more than the noise. They stay on the argument in `gate.rs` and `pace.rs`.

## The tail

A higher peak did not raise the held rate: 12,000 reads/s still failed, with a p99 of 107 ms.

- *A wrong guess.* Compactions on all three workers took a quarter of one profile. They now run at a lower priority and at different
  times. That did not cure it, and neither did universal compaction (p99 of 14 ms at 12,000 and 155 ms at 18,000; not kept).
- *The cause.* Only the first crash of a run hurt, the one after which the survivors build the lost partitions of whole views. Each
  scanned page, and then all its upqueries, had the serving thread to themselves. With pages on another thread and upqueries taken in
  turns (`f2c81a3`), the first trial's p99 was 4.6 ms at 14,000 and 5.9 ms at 20,000.
- *A mistake on the way.* Cold upqueries first got one small batch for each round of the other tasks. With 300 views, a key that fans
  out then took up to 6 s. A turn is now in proportion to the round, and a quarter of its batches are cold.

## Storms

Argued and tested for its logic, but not yet measured. A view is cold when it has 64 fills in progress in a lane, which needs no
clock and covers a new view, a scan and a greedy one alike. Its further misses wait in a line and rank below the others', and a line of 256
whose head has waited 100 ms refuses with `57P03`. A lookup of many rows leaves its batch and goes on alone. A slow home used to be
doubled by a local fill after 25 ms, which adds work under overload; now only a silent one is.

## Figures on the way

[performance.md](../docs/performance.md) has the latest. These came before them, on a 32-core machine.

- At `f2c81a3`, with 14 views on 4 cores, the peaks were 67,290 to 70,546 reads/s on keyed views and 73,347 to 78,084 on all. Three
  searches held 14,000, 28,000 and 28,285.
- With 300 views on four cores no rate was held, and one peak was 19,444, with 46% of reads missing. At about `fdbc197`, on 20 cores,
  the peak was 158,197.
- At 50,000 writes/s and as many reads on 20 cores, write p99 fell from 3,883 to 4,129 ms at `d55d1e9`, to 532 to 590 ms with the changes
  up to `05d9371`. Read p99 rose from 91 to 102 ms, to 1,548 to 2,114 ms. A later run, short of cores, had 713 and 9,306 ms.
- At `af22787` the median follower among 48 workers used 0.07, 0.17 and 0.26 cores at 10,000, 50,000 and 99,000 changes/s, against an aim
  of 0.25 at 250,000. The load got no further, and each follower also stored a sixteenth of each index.
