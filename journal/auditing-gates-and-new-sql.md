# Auditing gates, scattered upqueries and the new SQL

An independent audit read the mechanisms of release 0.2's last changes, and tried its suspicions on a real cluster with PostgreSQL 15 as the control.

## Its last runs

The machine was busy, and nodes had 512 MiB and 8,000 to 12,000 rows. No write was lost or doubled, and no recorded read or notification was wrong or stale.
`d2a7a1a` was a development build, and the others release builds. Only seeds 1307 and 1314 had scenes, lasting faults and a subscription.

| Commit | Seed | Workers | Flags | Faults | Reads | Writes | Trials | Promises broken |
|---|---|--:|---|--:|--:|--:|--:|---|
| `821891d` | 1304 | 7 | `--keeping churned` | 29 | 16,529 | 8,717 | 4,226 | none |
| `821891d` | 1305 | 6 to 18 | `--first outgrow` | 21 | 41,338 | 19,968 | 7,730 | none |
| `d2a7a1a` | 1306 | 7 | `--keeping churned` | 21 | 15,104 | 9,428 | 9,182 | 37 |
| `d2a7a1a` | 1307 | 7 | `--keeping forwarded --first waiting-migration` | 42 | 13,271 | 5,042 | 7,975 | 22, 24, 37 |
| `d2a7a1a` | 1312 | 5 | `--voters 5 --threads 2 --view-memory 64KiB` | 16 | 23,484 | 9,786 | 2,757 | none |
| `d6aa09a` | 1313 | 7 | `--keeping churned` | 24 | 8,546 | 4,464 | 2,566 | 34 |
| `d6aa09a` | 1314 | 7 | `--keeping forwarded` | 36 | 7,725 | 3,717 | 4,573 | 22, 24 |
| `d6aa09a` | 1315 | 9 | `--threads 2` | 6 | 17,658 | 7,741 | 3,020 | none |

At `d2a7a1a` the fuzzer found no difference in 675 views, and failed none of 49 histories, of which it left three undecided.

| Promise | What these and earlier runs showed, or reading | State |
|---|---|---|
| 37 | With the leader dead, another voter's disk slow and a dozen clients sending DDL, a small migration took over 30 s, in four of the six trials that were timed | Fixed by `e923200` |
| 34 | Under churn, one read of a window over a join took 4.8 s with no fault. The limit is 4.5 s | [Explained since](auditing-homes-and-direct-reads.md#the-read-that-took-48-s) |
| 22, 24 | A worker that fails with the voters; a voter's crash while another is away | [Known issues](../docs/known-issues.md) |
| 86 | **A wrong answer:** `MERGE` counted, but skipped, a row that its `WITH` clause had written | Fixed by `5698f4f` |
| 88 | One session's `ON COMMIT DROP` could drop another's temporary table, and a function could show one to any session | Fixed by `5698f4f` |
| 43 | A block stopped its worker by reading the definition of its new index, if the table had gained a column | Fixed by `5698f4f` |
| 37 | Beside other DDL, a statement that was waiting for its locks ended with its worker | Fixed by `0c7dd6c` |

## What found the bugs

Reading found three, each where two new things met: `MERGE` with a write in `WITH`, `ON COMMIT DROP` with `DISCARD TEMP`, and a function with a temporary table.
Random load found two that were older, and that earlier audits had missed. Both needed another session's change of the schema at one moment:

- The fuzzer's history 1301050 stopped a worker. A block goes on seeing the system tables as it first saw them, with its own changes. Its new index knew a column that the old picture of its table lacked.
- Seed 1303 lost a rename that was waiting when its worker died. Such a statement is handed to the cluster after one round of locks, but on the catalog from before that round. If any other change came between,
  it fell back to waiting on its own worker. The first four attempts to repeat this passed, since they had no other DDL.

A lone statement that waits for another migration still ends with its worker. Its client loses its connection, and nothing is half done. The manual had promised more, and was corrected. [It has since been fixed](bugs/new-waiting-migration-ends-with-its-worker.md).

## The other runs

The machine's load was between 70 and 500 on 32 cores.

| Build | Seed | Workers | Flags | Faults | Reads | Writes | Trials | Promises broken |
|---|---|--:|---|--:|--:|--:|--:|---|
| about `00d14e9` | 1301 | 7 | `--keeping churned`; no scenes | 72 | 8,043 | 8,549 | 13,871 | 24, 30 |
| about `57c417d`, for development | 1302 | 4 | no scenes or subscription | 13 | 10,168 | 3,521 | 1,246 | none |
| a little before `ac8cc62` | 1303 | 7 | `--keeping forwarded` | 46 | 17,887 | 9,578 | 10,153 | 37, as above. 22 and 24, by known issues |

In 1301, three reads of a key with thousands of rows took over 150 s. Churn allowed each portion one byte, so each page cost a whole scatter for a few rows. `331a2e9` spares pages those sizes.
And 69 writes got `53100` while one disk was full and two other workers were cut off. The only replica that was up had no room, which the manual now says is enough. The checker then counted that as a violation.

Seeds 1306 and 1307 each gave up on a small migration during `slow-election`. Four short runs with `--first slow-election --workers 7` asked whether the fix of the rename had caused that. It had not:
before it, seeds 1308 and 1309 waited 13 s and 39 s, and after it, 1310 and 1311 waited 40 s and 13 s. The limit is 30 s. All clients together had about one change of the schema answered every two seconds. [That has since been fixed](the-race-for-the-catalog.md).

## What held

| Suspicion | Outcome |
|---|---|
| A `MERGE` at `READ COMMITTED` loses an update, or acts on a condition that no longer holds | No. Where PostgreSQL gives `23505` to the second of two inserts, Weir runs it again and updates |
| It gets around a privilege, a read-only transaction, a generated column or a foreign key | No |
| `ALTER DOMAIN` misses a table, a column or a row that another transaction adds | No: one of the two fails. PostgreSQL let the bad row in, in three races of four |
| A cached or prepared read keeps an old domain, or another session's temporary table | No |
| A backup has a temporary table, or cannot be restored because a default, a grant or a function names one | No |
| A `gin` index refuses a megabyte, or confuses `1` and `1.0` | No |
| A closed segment of the log ends in zeros, or zeros look like damage to a lone voter | None found by reading |
| A proof in one round trip is given by a deposed leader, or misses what a follower has shown | None found by reading, or under faults |
| A gate, a floor or a bridge drops a change that a new cell needs | Likewise. All rest on each dropped change leaving a trace |
| Joins that samples order mishandle NULL in `NOT IN`, `IN`, `EXISTS` or an `OR` | No, in 160 random queries |
| A sweep of the store counts rows whose equal keys are spelled differently | No: only types with one spelling are counted |

`CREATE TABLE AS` gives a column its domain's base type, and a foreign key cannot `SET DEFAULT` to a domain's default. The manual now says both.

## What the checkers got wrong

- The audit took minutes to explain each state of a watch of `now()` that had been cut off for 40 s. It now tries the likely times first, and then all as before.
- PostgreSQL 15's `COPY` overlooks a domain's `NOT NULL` in a column that it leaves out, and its views keep their columns' domains. The fuzzer avoids both.
- History 1302053 failed with a `COMMIT` for which PostgreSQL would wait. A `FOR UPDATE` was waiting for that transaction's lock on the parent of a deferred key, which Weir takes at the insert and PostgreSQL at the commit.
  Direct trials of that left no orphan. The history was not shortened, so its cause is inferred.

The fixed seeds of `make test` leave out the new kinds, so that they play what they did. A script covers those there, and `make fuzz` draws them.

## The tests that changed

| Test | Judgement |
|---|---|
| The audit's lone voter whose log is cut short | As strict. It now measures without the zeros, or it would cut only those |
| The upstream on an old disk, its password, queued loads, and the operators' model | As strict or stricter |
| The expected failure `changes_of_one_table_deadlock.py` | Fixed, and now `blocks_of_ddl_and_loads_of_one_table_all_succeed` |
| The expected failure of a used-up reserve | Replaced by one test of the engine on a real disk and others of a cluster in memory. None has both together |
| The planted bug `LoseShareOfPass` | Its mechanism is gone. `LosePortion` and two more must be caught in its place |
| `the_long_keys_of_a_cold_ranking_share_one_pass` | Likewise. Its successors check answers as strictly, but their limits on cost were loosened: one topic of three must be cheap, a hedge excuses it, and a key may cost three times, from twice |
| `a_disk_that_hangs_hardly_delays_a_write_whichever_voter_has_it` | New, and then moved to 18 workers, where spares are still used. Its limit is the same |
| Two tests in `spreading.rs` | Less exact, since cold keys are now forwarded. They no longer count each miss, but still demand that only readers and replicas cache a key |
| `in_a_storm_a_whole_window_of_reads_makes_no_long_queue` | The same limit, on a lighter load: its clients now have a window, as its name says. Without one, the queue grows until the storm is noticed |
| The new planted bugs `LearnGroupBehindGate`, `TakeNarrowRowAsWhole` and `TakeUnlistedGroupAsAbsent` | Removed, and the last replaced by another. Their guards remain, and the operators' model exercises them, but nothing now shows that a test would fail without them |
| The fuzzer's judge | Less strict in three narrow cases: `NOWAIT` beside a serializable block and `DO NOTHING` beside a lock are undecided, and a refused `TRUNCATE` may precede a wait. `make test` allows one undecided history in six |
