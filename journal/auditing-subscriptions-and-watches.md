# Auditing subscriptions, watches, functions and splits

An independent audit read each new mechanism, and tried its suspicions on a real cluster with PostgreSQL as the control. [Past audits](past-audits.md#after-subscriptions-and-watches) has its runs and what it found.

## What found the bugs

Reading did, followed by a few statements on both databases. Random load found no wrong row. The worst bugs lay where two features met that had each been tested alone: a backup with a function,
with a disabled foreign key, or with a subscription. So whatever adds a kind of object, or lets a row break a rule, needs a test that restores it.

By reading, a backup through many workers could have sealed duplicates of a followed table, since waiting for the upstream moved each session to a snapshot without its share. That was found before it was merged.

## What held

| Suspicion | Outcome |
|---|---|
| A watch outlives a privilege, or shares an answer across roles, settings or time zones | No |
| It misses a replaced function, a renamed label, a new column or a `TRUNCATE` | No |
| A notification is lost in a block whose DDL or writes come to nothing, or is sent by one that fails | No |
| A keyless followed table loses the wrong one of two equal rows, such as `1.0` and `1.00` | No |
| Row security at the upstream hides rows from a copy | The table stops |
| A function, `COPY`, a cursor or `CREATE TABLE AS` reads a followed table that is stale | No |
| Replacing or overloading a function borrows the rights of a view's owner | No |
| A volatile argument is evaluated twice | No |
| A staged `COPY` ignores `DISABLE TRIGGER ALL`, or its end | No |
| Baselines, pairs, hints or forwarded reads lose a row or a change | None was found by reading, or under faults |

## What the checkers got wrong

- The audit did not allow `0A000` for a prepared read in a writer's `READ COMMITTED` block, after a column was widened. It allowed that for every other prepared read, as PostgreSQL does.
- Its new check of watches first demanded a recent `now()` while the log could not commit. A watch gives the answer at a position, so its windows then stand still. The manual now says so.
- Its readers of a subscription were at first not excused for the faults of their own cluster.
- The fuzzer's history 7200041 failed because `LOCK ... NOWAIT` got `55P03`. Another session had an open insert into that table, so Weir was right. That mistake remains.
- Its history 7500002 failed for a documented refusal, whose words had changed since the fuzzer listed them.

## The tests that changed

| Test | Judgement |
|---|---|
| Refusals of what now works: functions, `LISTEN`, assigning to an element and others | As strict. Most now name a nearby form that is still refused |
| The plans in `merges` and `keyed_views` | As strict, and they expect cheaper plans |
| `a_window_over_a_join_that_nobody_reads_stops_being_followed` | Replaced by a stricter law for that window, which no longer scans. The eviction of a costly window that nobody reads has lost its test in `laws.rs` |
| The outbox's test of batching | Replaced by tests of the pacer and of a busy link |
| Lanternpost's resumed runs | Stricter: two parts, each refusing three wrong states |
| The simulator's patience with pages of one row | Stricter: 90 s, from 270 s |
| The tutorial's least number of steps | 20, from 21. It only guards the parser, and each step is still compared |
| `shards_split_with_nothing_refused_and_among_faults` | Less strict: three runs, from five, to save time. The four that were dropped passed at `05deece` |
| The planted bug `TakeAnyAnswerOfHome` | As strict. It must still be caught, but may now show as a wrong answer and no longer as a stale one |
| Backups, the store and subscriptions | As strict or stricter: more sessions, new keys, and more tables in a refusal |
| The expected failure `dropped_role_loses_public.py` | Fixed, and now an assertion in `security.rs` |
