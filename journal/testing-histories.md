# Testing histories

**The problem.** A reading of the code found twelve ways to get a wrong answer or lose a write with no fault at all. Most were a
schema change meeting a transaction, a load or another schema change. The fuzzer had compared 100,000 views without a difference, but it
had one writer and never altered a table. The checker has many writers, but only knows the statements that its own model knows.

## The design

**PostgreSQL is the model.** A history is played on Weir alone and recorded. Afterwards a search looks for an order in which PostgreSQL,
running one transaction at a time, gives the same replies. These options were argued, not measured:

- *Run both databases in step.* PostgreSQL takes locks where Weir does not, so the two would block at different places.
- *Replay each transaction as its `COMMIT` returns.* That is the search's first try. It is not enough: a reader belongs at its snapshot,
  commits that waited for one migration are answered in any order, and a transaction that is carried over a migration belongs before it.
  In one run 52 of 15,095 commits needed another place.
- *A model of our own.* It would have to know constraints, cascades and views, and would share our misreadings.

**The invariants are ordinary reads.** After each commit an audit reads the catalog, each table, each column by its values, the first rows
of each index of two columns, and each view whole and by its keys. The search judges these like any other read. No code knows what an index should hold.

**The generator has no model either.** It reads Weir's `pg_catalog`, and the first letter of a name gives its kind or type.

**Migrations are held** by a backfill rate of one row a second. Any other change stays pending if it is made together with a new index.

## Does it find bugs?

Each of the twelve was planted again in the fixed code, one at a time, by a patch of a few lines that was not kept. Each run began at the same
seed, with `--audit-odds 8`. The count is that of the first history to fail for that cause.

| The bug | Histories | Seen as |
|---|---|---|
| Naming or dropping an index after a staged `COPY` empties it | 41 | a lookup finds no rows |
| A constraint that is dropped and added again misses the writes in between | 30 | `ALTER` succeeds for `23503` |
| `ADD COLUMN ... DEFAULT now()` takes a second time at the commit | 42 | rows that should share a time do not |
| A transaction's reads are checked when its migration is declared, and not when it is published | 19 | it committed with a count that had changed |
| Widening a column leaves its default and checks with the old type | 201 | `2.0` for `2`; seven histories later, `22003` |
| `LIMIT 1` on a view is taken to rest on other rows than it showed | **Not found** in about 1,000 | |
| A pending unique index is an arbiter of `ON CONFLICT` | 4 | a worker panics |
| `TRUNCATE` follows a pending foreign key | 317 | the key is added to rows that should have broken it |
| The store trusts a pending `NOT NULL` | 239 | `NULLS FIRST LIMIT 1` skips a NULL |
| Replacing a view resolves the names of those above it again | 8 | swapped columns |
| A transaction with DDL commits past a constraint that was pending | 115 | a batch succeeds for `23503` |
| A pending check that raises an error fails a write | 26 | `COMMIT` gets `22012` |

So it found eleven. It can judge a `LIMIT` without an order, but that bug needs a large key of a join, a write to the very row that was shown, and
then a commit, and chance never lined those up.

These are single runs, and they flatter it in three ways.

- **The generator was tuned while the bugs were known.** Its first version found six of them in about 650 histories on the code that had
  them all. Each change since is general, such as preferring the columns that constraints are about, but was made because of a miss. The
  counts come from three versions. The foreign key, the `NOT NULL` and the transaction with DDL were each missed by earlier ones, in 350 histories or more.
- **A planted bug is not the original.** The arbiter makes the new executor panic, which is easier to see than a lost row, though the lost row was
  also found in the old code. The planted `TRUNCATE` follows the key even without `CASCADE`. The first planting of the transaction with DDL needed a
  narrow race that the original did not, and was made again.
- **A `40001` is excused too easily.** Any overlapping writer of the same table will do, or of any table once the history has a foreign key.

## What it found that nobody knew

| | |
|---|---|
| Two transactions could give one name to a key and a check of one table | Fixed |
| A foreign key acted before the later writes of a `WITH` statement, which then failed its check | Fixed |
| Checks ran in the order of their creation and not of their names, so one could not guard another from an error | Fixed |
| A column could not be dropped if its own foreign key also referred to it | Fixed |
| A write that failed in a table dropped since the snapshot got `40001` | Fixed |
| A taken constraint name had the wrong code | Fixed |
| A lone `COPY` fails if its columns are added to, renamed or widened while its rows arrive | Fixed. A `COPY` is bound when it begins, and carried over |
| An open transaction's insert gets `42P01` once the sequence of a column's default has been dropped | Fixed. The insert was a staged `COPY`, which now keeps the sequences that it was bound to |
| A constraint that a transaction adds, and drops again with its table, is not checked against rows committed meanwhile | Fixed. Its tables count as read |
| A transaction is carried over a migration that had read its table, which no serial order allows | Fixed, and the test demands it. If the change and the read were made by two transactions, it is [by design](migrations-meet-transactions.md), and the history is counted as undecided. That lost rows across a rename, which [now waits](bugs/1.5-write-lost-across-a-rename.md) |

The generator avoids one smaller difference: PostgreSQL rejects a constant that is too large even if no row is updated. It once avoided three more, all about
[the order of foreign keys](the-order-of-foreign-keys.md).

An early run, at `431b30c`, took three minutes on 14 clusters: 804 histories, 76,164 statements and 858,398 more in audits. None failed, and six were
undecided. That was too short to meet bugs that show once in several thousand histories.

A run at `32bb53e` was meant to take an hour on six clusters, and stopped at its tenth failure, after 43 minutes and 4,379 histories. Twenty more minutes
at `a5425f6` played 2,268 and had two.

| Failures | Cause | |
|---|---|---|
| 4 | A transaction was carried over a migration, and no serial order has both | Fixed. In two, both transactions changed the schema |
| 2 | A staged `COPY` was judged by rows that contradicted its transaction's reads | Fixed |
| 1 | A staged `COPY` got `40001` for a table that its transaction had read and that was dropped | Fixed |
| 1 | A lone `COPY` failed when its column was dropped and added again | Fixed, unless the new type is neither the same nor wider |
| 1 | A `TRUNCATE` without the right to it got `0A000` for a foreign key, where PostgreSQL gives `42501` | Fixed, as were writes to a view and the options of a `COPY` |
| 3 | The test refused an error that was right | Its rules were corrected |

**The test had excused too much.** Any writer that fitted neither before nor after a migration was counted as undecided, unless its text plainly showed a view or a default
that the migration changed. A writer with DDL was always excused, and could also be moved before a migration. Now a writer with DDL has only its place at its commit.
Any other is excused only if it fits before the migration, the migration fits after it, and a *later* transaction may have read its rows. Or if all that keeps it from
following the migration is a new constraint, broken by rows that it went on to change.

The first 1,030 histories under those rules had three failures, and the next 1,800 or so had one. After the last of these fixes, 879 had none (`c082703`, `--audit-odds 4`).

| Seed | Cause | |
|---|---|---|
| 200351 | A transaction dropped an index and made it again. That left no edit, so it missed another's `DROP` of the index | Fixed: what a statement puts back counts as written |
| 200653 | A transaction made a view and dropped it again, and missed the `DROP` of the view beneath | Fixed: each statement's footprint counts, and not only their sum |
| 400276 | Weir removed an index of its own, and that failed a transaction which had altered a table with a foreign key | Fixed: the key needs one index, and not all that would do |
| 200231 | PostgreSQL could not run a batch in its place (`55006`), and by chance gave the same error in a later one | The test's mistake: now undecided |

## The last long runs

Each ran on VMs, with three clusters for every four cores. The first two lasted about an hour, on one machine each. The next three were stopped once their failures had been mended.

| Commit | Histories | Failures | Cause |
|---|--:|--:|---|
| `3ea8c4f` | over 5,600 | 1 | Foreign keys acted in another order than PostgreSQL's. We first kept the generator away from that, which an independent check found less strict. [They now act in its order](the-order-of-foreign-keys.md) |
| `428e8a8` | over 5,400 | 1 | The test did not know that `ADD ... DEFAULT now()` is a rival |
| `935376b` | 3,800 | 1 | A `COPY` that gave a dropped column its default value got past the unique index that went with the column |
| | | 1 | A transaction whose first statement failed went on, after `ROLLBACK TO`, in a later schema |
| | | 1 | A foreign key showed its columns in the order of its index |
| `04f6171` | 5,800 | 2 | A transaction had read a stored table that a migration then dropped. A commit allowed for that, but a write that failed and a staged `COPY` got `40001` |
| | | 2 | The test waited for one session, which was waiting for another's open `COPY` |
| | | 2 | The test did not know the table of a `DROP INDEX`, and so found no cause for its conflict with a load |
| `6fd8a65` and `6331fa9` | 17,000 | 1 | Rows had their foreign keys' turns in the order of their shards |
| | | 1 | A batch got `42P01` for a dropped table that it had come to only by a foreign key |
| | | 1 | The error for a column that had been dropped under a staged `COPY` did not name it |
| | | 2 | The test's: PostgreSQL's own order of keys depends on its vacuums, and an `ALTER` with two faults was part of a batch |

**A clean hour says less than we thought.** These were old defects, which the first two hours could have met. And slower machines reach other orders of events: both false hangs were on the smallest VMs.

## Wrong guesses

- That a short wait would do to tell a pending statement from a slow one. It cannot on a busy machine, so the verdict uses only the times
  at which statements were sent and answered, and a wrong guess just makes another history.
- That holding migrations would be enough. At first only 7% of statements ran beside a pending one, and few of those touched its table.
- That forty restarts of the search would be plenty. A staged `COPY` can be visible long before its reply, and one sound history was reported
  as a failure. The limit is now 400, and a report says when it was reached.
- That the `postgres` crate would do. It loses its place in the protocol when a `COPY` is refused at its start.

## The extended protocol

For long it used only simple queries, and the bugs of [a statement's binding](bugs/2.5-copy-to-with-old-columns.md) hid there. Now each session behaves as one kind of driver. A statement is sent as text, or parsed, bound and run in one go, or
by a name that was prepared before the migrations, or through a portal that is read in pages. A batch is a pipeline, and each of its statements' replies is compared. There are cursors, `COPY TO`, and primary keys of up to three columns.

PostgreSQL is still given only the text, since the manner must not show in the reply. So only constants whose type cannot matter become parameters. And "cached plan must not change result type", which text never gets, needs a
cause instead: a change of the schema since the statement was described, after which its columns really differ.

On `22a265a` it found the prepared `COPY TO` with old columns twice in its first 49 histories, and that a cursor was no portal in its first seven.

`57P03` and `40003` now need a starved machine, and `0A000` must be one of three known refusals.

It makes no faults, and has no views of `now()`, binary parameters or `PREPARE` in SQL.

## The first hour with locks

At `b917819`, three clusters played 1,107 histories from seed 31000000, half of them at `READ COMMITTED`: 110,681 statements, and 24,577 commits of which 11,549 changed the schema. That took 52 minutes of processor.
No reply had a wrong row. 27 histories were undecided, and 18 failed:

| | What | Outcome |
|--:|---|---|
| 1 | `40001` for a staged `COPY` after an update of no rows | [Fixed](bugs/new-weak-locks-outlived-their-statements.md) |
| 5 | `LOCK ... NOWAIT` refused | Of the three that were read, two were that file's other bug. One had been shortened until the lock's holder was serializable, and PostgreSQL is not given such a block's locks. That is now undecided |
| 8 | `ON CONFLICT DO NOTHING` skipped a row, where PostgreSQL waits for a transaction that is changing it | A documented difference, now undecided |
| 5 | `TRUNCATE` of a referenced table failed at once, where PostgreSQL waits first | Allowed, like other errors that precede a wait |
| 1 | A transaction lost its locks, while the machine's load average was over 100 | It passed when played again. A worker that stalls for 8 s gives up its locks, which is the likely cause |

## The excuses, and three faults of the judge

| Excuse | Verdict |
|---|---|
| `NOWAIT` beside a serializable transaction | **Removed.** It excused any `55P03` beside any such transaction. No history that is drawn has both, so the shortening now keeps each session's level instead |
| `DO NOTHING` skips a row where PostgreSQL waits | Kept. The outcome is that of running before the other transaction. To wait only for writers, as PostgreSQL does, the leader would have to tell them from `FOR UPDATE` |
| A refused `TRUNCATE` precedes a wait | Kept. PostgreSQL gives the same error after its wait |

| History | What it was |
|---|---|
| 1302053 | It comes down to an insert with a deferred key, a `FOR UPDATE` of the whole table, and the insert's `COMMIT`. Weir locks the parent at the insert, so the query waits, and gives the rows from before its wait. PostgreSQL locks it at the commit, which then waits for the query. That is now undecided, like other statements that have waited, and `the_parent_of_a_deferred_key_is_locked_from_the_write_on` tests the lock |
| 2100201 | The search placed each query as soon as it fitted. But a query locks its table, and then a `TRUNCATE` that really came first could not be placed. This was worked out from the record, since the race did not recur |
| 2100212 | The oracle took a digest under the guest's role, which stopped the whole run |

The last two came from a run of about 210 histories from seed 2100000. With the judge mended, 247 more from seed 2100200 took 41 minutes on two clusters. Eight were undecided, and one failed for
[a bug of Weir's](bugs/new-undone-truncate-fails-its-commit.md). The fixed seeds of `make test` then met [another](bugs/new-copy-taken-for-a-migration.md), once. Neither lost a row or gave a wrong one.

## The last runs before release 0.2

On `15fe83e6`, 1,057 histories from seed 3100000 gave ten failures, at which the fuzzer stops, and no lost or false row. Two of the ten were not recorded.

| Failures | What | State |
|---|---|---|
| 6 | `ON CONFLICT` with a deferrable arbiter got `55000` where PostgreSQL first gives another error | Fixed: it is now refused when a row meets it |
| 3100065 | `SKIP LOCKED` passed over the parent of a deferred foreign key, which Weir locks at the write | A documented difference, which the judge does not know |
| 3100702 | Five sessions, four of them with DDL in a transaction, got no reply after a held migration was released | Taken to be [bug 11.12](bugs/11.12-turn-held-across-a-wait.md), which is fixed |

The simulator passed 999 of the seeds 310000 to 310999. In 310686 a transaction with no rival got `40001` across a `DROP COLUMN`. That is **open.**

On `b223f6a8`, about 950 more gave two: a `DELETE` with other rows in [3200201](bugs/history-3200201.txt), which [was a false alarm](judging-statements-that-wait.md#history-3200201), and a `0A000` with no cause in 3200934, which is **open.**

## After release 0.2

About 1,400 histories at both levels, from seeds 4400000 and 4410000, gave five failures and no lost or false row.

| History | What it was |
|---|---|
| 4400016 | A writer got `40P01` for [a migration's locks](bugs/K20-load-fails-its-writers.md). Fixed |
| 4400023, 4410167 | A refused `TRUNCATE`, and `DO NOTHING`, where PostgreSQL waits first. The judge allows those only outside a batch. The first may be what 3200934 was |
| 4400062 | A `CREATE TABLE` that was later rolled back, beside another of that name. The judge finds no one place for both it and its transaction's commit |
| 4410447 | `FOR KEY SHARE SKIP LOCKED` skipped rows that an open transaction had updated and then deleted. PostgreSQL waits there, in spite of the clause |

History 7700183 seemed to keep a row after its `DELETE` had committed. It was the judge's mistake, and PostgreSQL gives the same replies. An `UPDATE` at `READ COMMITTED` read eight rows, waited for a transaction that added a ninth, and counted eight.
The judge gave each statement one place, and found that count only after a `DELETE` which had in truth waited until the end. The next audit then did not fit.
Before it reports a failure, the judge now searches again, and may leave a statement waiting in PostgreSQL itself (`a_statement_reads_its_rows_before_it_waits` in `crates/weir/tests/fuzz.rs`).

Two more of those 1,200 histories failed, and neither showed a fault of Weir's:

| History | What it was |
|---|---|
| 7701010 | A staged `COPY` broke a deferred unique key, and failed at its statement. The judge knew that rule only for foreign keys. It now has PostgreSQL check either kind as a commit would |
| 7701039 | An update left a deferred unique key as it was, while another transaction had written a duplicate of it. PostgreSQL checks the key again, and so waits, but only if the update changes an indexed column. Weir does not wait, and the other transaction fails in both. The judge does not know this |

## A thousand seeds

At `4e9e30e1` the simulator passed 989 of the seeds 770000 to 770999. No failure was a loss or a wrong answer. All eleven were run again at `e5357ea2`, and a seed that passes after a change may only have moved.

| Seeds | What | Then |
|---|---|---|
| 770198, 770213, 770257, 770382, 770578, 770743 | A voter is never replaced. The simulated operator could not see that it was recovering | They pass |
| 770234, 770683, 770999 | The cluster ends unhealthy. In the first, [copies starved a rewrite](bugs/new-copies-starve-a-rewrite.md) | They pass |
| 770762 | Likewise | Fixed after release 0.3: [loads kept interrupting a rewrite](bugs/new-loads-starve-a-rewrite.md) |
| 770986 | A transaction with no rival lost its locks | It passes, and was not diagnosed |

The same build played 1,279 histories in an hour from seed 7700000, with the three failures above and 30 undecided. It also passed 1,500 rounds of choices.
