# Auditing homes, hints, direct reads and races of plans

The last audit before release 0.2 read the mechanisms that no audit had read, and then the release's last changes. It tried its suspicions on real clusters, mostly with PostgreSQL 15 as the control.
[Past audits](past-audits.md#before-release-02) has its final runs.

## What it found

| | How | State |
|---|---|---|
| **A loss of data.** A paused worker was removed, and another dropped its temporary tables. Its sessions lived on, and their writes reached the lasting tables of the same names | Seed 1413. Earlier runs had the trial and the fault, but had not shown it | Fixed in `b223f6a`: the session ends. A direct trial fails before that, and passes after |
| A rewrite of a table did not check a `DEFERRABLE` unique key, so duplicates could commit | Such an index is exclusive but not `unique`. So each kind of DDL was tried after a deferred duplicate | Fixed before it was merged |
| Once the format had been raised, the old `weir status` said that a healthy log had no leader | The first run with `--newer` believed it, and gave up | Fixed by `2c2d675` |

## The read that took 4.8 s

It was of `open_tags`, a window over a join, in seed 1313 with `--keeping churned`. Two causes multiply.

- **Churn makes that read a scatter.** A key is heavy from 40 rows, a portion has 4, and the operator is soon evicted. On seven workers with no other readers, a read took 48 portions and a median of 12 ms, against none and 1.7 ms without churn.
- **The workers were short of processor time.** The machine's load was over 70 on 32 cores. In the same seconds, a read of five rows took 2 s on two workers, and small writes about 0.5 s.

| Churned, with no fault | Its median | Its worst | The worst of any lone read |
|---|--:|--:|--:|
| Seed 1313, between episodes (9 reads of it) | 0.79 s | 4.8 s | 4.8 s |
| Seed 1401, at a load of about 140 | 0.27 s | 3.0 s | 7.2 s |
| Seed 1403, ahead of other work on eight cores | 0.18 s | 1.3 s | 2.3 s |

A wrong guess was that changes of the schema kept restarting its fill: beside steady DDL the median was 13.5 ms. The record has no trace of the read itself, so this is inferred. The limit stays at 4.5 s.

## Runs before the final ones

Other work kept the machine's load between 40 and 720. Only 1413 harmed any data.

| Build | Seed | Workers | Flags | Faults | Reads | Writes | Trials | Promises broken |
|---|---|--:|---|--:|--:|--:|--:|---|
| `d6aa09a` | 1401 | 7 | `--keeping churned --without faults` | 0 | 10,918 | 7,561 | 3,707 | 21, 34, 38, 77: see below |
| `d6aa09a` | 1402 | 7 | `--keeping forwarded --threads 2` | 65 | 38,557 | 15,200 | 15,608 | 37, on a slow log; fixed by `e923200` |
| `d6aa09a` | 1403 | 7 | as 1401 | 0 | 7,566 | 5,034 | 2,448 | none |
| `d6aa09a` | 1405 | 6 | `--newer` | 43 | 43,453 | 20,712 | 8,963 | 24, 90, by the old `weir status`. The tables were not read at the end |
| `d6aa09a` | 1406 | 9 | `--threads 2`; no DDL | 30 | 43,628 | 19,475 | 17 | none |
| `d6aa09a` | 1407 | 5 | `--newer` | 34 | 23,126 | 9,760 | 3,609 | none |
| `d6aa09a` | 1408 | 6 | `--zones 3 --certificates` | 33 | 27,230 | 11,870 | 8,383 | 22, 24, by known issues |
| `c38bf13` | 1409 | 7 | `--keeping churned --first slow-election` | 19 | 6,952 | 3,780 | 2,364 | none |
| `c38bf13` | 1410 | 7 | `--memory 192 --rows 60000`; little DDL | 11 | 22,835 | 11,205 | 19 | none |
| `7a14f79` | 1411 | 10 | `--keeping forwarded --first slow-election` | 12 | 20,545 | 10,237 | 3,405 | none |
| just before `15fe83e`, for development | 1412 | 4 | | 33 | 8,632 | 3,824 | 5,090 | none |
| `15fe83e` | 1413 | 7 | `--keeping churned --threads 2` | 47 | 14,328 | 8,038 | 8,340 | 88, as above |

In 1401 the machine's own disk stalled: six workers logged a flush of over 15 s, and three writes were answered in 25 s. Two increments were slow and one lock was refused.
Watches of windows gave rows that were right for a time up to 7 s earlier than the checker allows. The manual says that no row leaves a window while the log cannot commit, but the checker excuses that only in faults of its own making.
Two other reads were slow as above.

Two of the final runs met mistakes of the audit's own. On 18 workers its largest write was over the limit on a message (1415). And it expected a restored backup of 0.1 to lack the built-in role `pg_database_owner`; all else in it was equal (1414). Both were mended, and not run again.

## What held

| Suspicion | Trial |
|---|---|
| A hint, a recall or a forwarded read misses a change to an equal key that is spelled otherwise | Twelve pairs of key types, on seven workers: 20,160 writes with 20,963 hints, and 4,032 answers compared |
| A deposed leader proves freshness, with a follower that has come back on a disk from its term | Six such partitions, and 61,103 strict reads |
| A direct read gives a version that its snapshot should not see | 32,824 reads of snapshots up to 65 s old, on workers of 192 MiB, through 50 staged loads, flushes, compactions and restarts. Only a twentieth of the reads of blocks were direct, since the writes were everywhere |
| A small table, taken as one page whose shards were read at different positions, loses a write | 223 indexes built on 12 workers, beside 20,145 writes, 50 loads and 19 faults |
| Racing plans break ties differently, and so give a row too many | No: the limit and its offset are outside the race. 1,044 statements for races and the new rewrites agreed |
| `citext`, ranges, `hstore`, `NULLS NOT DISTINCT` or `ON COMMIT DELETE ROWS` go wrong in an index, a view, a load or a cascade | About 150 statements |
| A shared link gives a reply to the wrong call; a donated cell is of another position; an overtaken declaration has taken effect after all; the shares of one copied shard disagree on a late key | None found by reading, or under faults |

## What the audit hides from itself

- Its DDL empties the table of hints several times a second, so hints need a run without migrations and trials.
- It limits the rate of backfills, which turns off the path of small tables.
- Its tables are mostly resident, so few of its reads reach the files.
- With faults, few requests fall in a calm spell, where slowness counts: 394 lone reads in seed 1313.

## The tests that changed

| Test | Judgement |
|---|---|
| The audit's rule for `53100` | With one full disk it is now due, but only if it names that worker, after the status has shown two others down or one without its rows. The self-test has three more damages for that |
| The fuzzer's judge of histories | Stricter for `NOWAIT`, whose excuse is gone. Less strict in one case: a `COMMIT` for which PostgreSQL would wait, beside a statement that waits for a lock, is undecided. A new test pins Weir's behaviour there |
| The scene of the returning worker | Stricter: some change must now complete |
| The planted bugs of gates, narrow rows and unlisted groups | Back, and caught by the operators' model |
| The fuzzer's fixed seeds | They leave out the new kinds, which have seeds of their own |
| `resident.rs` | Stricter: it now flushes too |
| `queries.rs` | No longer checks the last character of a suggested name |
| The corpus of plans | Queries of tables learn nothing, as in the product. The limits are the same |
