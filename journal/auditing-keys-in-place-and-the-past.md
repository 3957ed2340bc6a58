# Auditing keys in place, sparse indexes and the past

An independent audit of the work after `604fc398`. [The log of audits](past-audits.md#after-keys-in-place-and-reads-of-the-past) has its recorded runs. All figures are single runs on a machine with a load of 100 to 200.

## What it found

**`weir.as_of` showed a role what it had never been allowed to see.** The past had today's rights only. So after `ALTER TABLE people DROP ssn; GRANT SELECT ON people TO guest`, the guest could read `ssn` for 15 minutes, and
likewise the rows that a replaced view had come to hide. A read of the past now needs the right both then and now. It was found by reading, and no recorded run would have shown it.

**The audit itself could hang** after its last read was judged. Its pool's processes had inherited a Python handler of SIGTERM, and one that was about to wait missed the signal.

**It also raised one false alarm,** of promise 30 in seed 4106. A power loss ended the trial `released-lock` before that had sent its `ADD COLUMN`, and the trial then read the column and rightly got `42703`. It now reads the column only once it has been added, and demands the same rows as before.

## What held

| Suspicion | Trial |
|---|---|
| A replica that missed a staged write serves an old row by its primary key, once its peers have lost their disks | A staged `UPDATE`, `DELETE` and two `COPY`s, with later writes, and once with the peers only paused. Each read was right or refused. No index, view, check, rewrite or copy could be made from the short table |
| A compressed or copied segment, or a key in place, is torn or stale | 78,305 strict reads of 240,000 rows of text, all mirrored, beside 9,786 writes, restarts, an emptied worker and migrations |
| The bounds of a ranking let an unlisted group pass unseen | 72,035 reads of three rankings against a model, while groups rose from beneath the reserve, with kills and pauses, and some with `churned` |
| A read of the past mixes two moments | 13,723 reads at 25 moments, through a drain, staged `UPDATE`s, rewrites, restarts, an emptied worker and a split. Renames, enums, functions, windows, cursors and prepared statements were tried singly |
| A sparse index lacks a row that a query needs | 13,655 statements against PostgreSQL, on twelve types, with changes of type, staged loads, cascades and views |
| An order in mixed directions, or a gap of deleted keys, skips a row | 3,252 statements against PostgreSQL, with old snapshots among them |
| A block that arrives whole can be told from another | 803 random scripts gave the replies of the build before. 3,180 increments, by such blocks and by holders of locks, each counted once through kills and pauses |
| Copies of all folders migrate while their originals serve | On the same host and on another. DDL was refused until the originals had stopped, and on another host until `weir forget --moved` |

The simulator passed nine fresh seeds under each of nine ways of keeping. The fuzzer played 84 histories and over 2,000 views. Its one difference was a `FULL JOIN` that PostgreSQL refuses and Weir runs.

## Finding flaky tests before CI does

Running each program again on the busy machine found three flaky tests in 126 runs. **Stalling the nodes found four more in 18 runs of one program:** a wrapper stopped one of the test's processes at a time, for 20 to 120 ms.

| Test | Cause | Mended by |
|---|---|---|
| A walk of one key, in `reach.rs` | The rows scanned for a long head vary with the last flush | Comparing fuel, which does not |
| A cold read of resident rows | The gauge of cells is sampled, and could be from before the reads | Waiting for two later samples |
| A range of a large key | A hedge read the head twice | One worker |
| A miss that counts votes | A probe of a slow replica read a page again, and no metric said so | Counting probes as hedges |
| Two tests of an audience | An index comes into memory by the clock, and its cells then go | Exact counts in files, and bounds by default |
| Ten thousand reads of a cold key | The product: a longer head that was installed late ended the version of the shorter, so an answer was outdated at birth | The longer head goes on with that version |

Most first guesses were wrong. We blamed segments for the first, the fourth and the last, and each then failed with rows in files too. For the last we also blamed forwarding and learning. Printing every counter at the failure was quicker than any of those guesses.

A later search found five more. Each was a test that took for granted something which the clock decides.

| Test | Failed | Cause | Mended by |
|---|--:|---|---|
| Segments of a newcomer, in `warming.rs` | 2 of 18 | Lookups count from the review that first sees their index read, up to 200 ms later. On fast cores the 3,000 reads were over by then | Waiting for that review. None of 120 failed |
| The hot set, in `memory.rs` | 4 of 15 | On busy cores a segment was loaded while the hot keys were first read. It was later dropped for room, and the answers that rested on it went too | Allowing for as many answers as segments had served lookups, which is mostly none. None of 16 failed |
| A disk that another program fills, in `disks.rs` | 3 of 46 | It took a compaction's files for the store's reserve, and filled the disk before the last rows were applied | Reading all rows, and measuring the reserve's file. None of 60 failed |
| A restart under writes, in `warming.rs` | 3 of 38, with stalls | The donor's segments were loaded during its first reads, so it had too few cells to give, however often its peer restarted | Counting in files, and checking the answers both ways. None of 60 failed |
| A costly view, in `watching/monitoring.rs` | 2 of 40 | It clicked a heading while the dashboard's first figures pushed the table down. They have a link to another page, which the click seems to have met | Waiting for the rows first. None of 160 failed |

The first shows that a busy machine is not enough for such a search: run the tests at a high priority too. For the second we first blamed the eviction of answers, but their cache never shrank.
It leaves a cost in the product: a hit counts as no use of the segment beneath its answer, so a worker that is short of memory may compute a hot answer again.

## Recording reads of the past

`tools/audit/past.py` now does so. Each read begins with `progress`, which tells its prefix, and the rest must share that. The log must have had that prefix within 0.25 s of the moment,
a guessed allowance for its clock. While a clock is set wrong only the shared prefix is asked for. Two runs, with 35 faults, judged 933 such reads and found none wrong.

Trials beside those runs found no wrong answer either: restored checkpoints across eight kinds of change, 44,916 reads of mirrored groups and 45,900 queries beside sparse indexes and DDL, both against PostgreSQL, and far keys under racing writes on six workers.
They did find that the hint of `restore --table` made a table whose generated columns stayed NULL.
