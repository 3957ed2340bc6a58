# A crash with many whole views

**Superseded** by [pulling answers](pulling-answers.md) and [partial state](partial-state.md). `3a4b18c` has this design.

**Problem.** With 300 views, 43 of them whole, killing one of three workers slowed reads for the rest of the trial. One trial also had
"wrong or stale answers, or errors", and its verdict did not say which. A verdict now gives the counts and an example.

## What it was

Three of seven more trials, at 3,000 or 6,000 reads/s, had a flaw. Each time it was `53200` on a read of `front_page_tags`. No answer was wrong or stale.
The first trial's details are lost, so that it was the same is an inference.

Whole views had a third of the pool, 226 MB at `--memory 1GiB`. A crash gives each survivor half as many shards again, and may make
it a merger. The logs showed that a view then no longer fitted and was dropped, so each read computed it from the tables. We infer that
those reads were the ones that took over 5 s and held up their connections, and that they ran out of memory side by side.

*A wrong guess.* We blamed the 43 builds that start at once, and put them in line first. The last window was as slow as before.

## Measured

`lanternpost bench --systems weir --views 300 --rate 3000 --trials 1`, on a machine so busy that read p99 was 60 to 200 ms before the
crash. Each figure is one run, in ms. The runs with `2GiB` show the builds alone, since every view fits there.

| | Memory | p50, window of the crash | p99, that window | p99, next window | Requests given up |
|---|---|---|---|---|---|
| before | 1GiB | 18; 110; 53 | 190; 1,892; 1,343 | 4,588; 5,407; 5,079 | 22; 48; 56 |
| builds in turn | 1GiB | 14 | 754 | 5,014 | 27 |
| before | 2GiB | 138 | 1,303 | 228 | 0 |
| builds in turn | 2GiB | 3.9 | 680 | 191 | 0 |
| builds in turn, and half of the pool | 1GiB | 13; 4.2 | 799; 963 | 231; 114 | 0; 0 |

Rolling restarts (14 views, five workers, 4,000 reads/s) had a read p99 of 922 and 483 ms before, and 257 and 668 ms after, which shows
nothing. The 2.5 s of `make bench-faults` was not measured again.

## Decisions

- **Whole views may have half of the pool.** Computing a view on each read costs far more than the keys that it displaces. This only
  moves the cliff: the site now takes 316 of 339 MB after a crash.
- **A worker builds one copy at a time on each thread.** A build already leaves two thirds of a busy thread to the rest, so no other
  limit was needed. No worker knows whether another copy exists. But a view with none stands still, so one that has not moved for a second
  is built out of turn. The price is that second, and about 25 s until the last view has two copies again.
- **A computed read that lacks memory gets `57P03`** if other statements have the memory, or its view is only behind. `53200` told
  the client that the read could never succeed, which was false.
