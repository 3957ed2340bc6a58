# Migrations meet transactions

**Mostly superseded** by [locks on relations](locks-on-relations.md). No transaction is carried over a migration now. Pending constraints still stay out of the catalog.

**The problem.** A reading of the code found ten ways in which a schema change and a transaction harmed each other, with no fault
at all. Rows were lost to `ON CONFLICT` through a unique index that never came to exist, `TRUNCATE ... CASCADE` followed a foreign key
that was then refused, a dropped role set its successor's password, and any `ADD COLUMN` failed every open transaction on its table.
None of our generators had put DDL beside an open transaction. The choices below were argued, not measured.

They had three roots, and each got one rule.

## A pending constraint was in the catalog

It was put there so that writers would enforce it. But everything else reads the catalog too: the binder took a pending index for an arbiter,
and the store trusted a pending `NOT NULL`. Each reader would have had to remember to ask whether a constraint was real.

Now the catalog holds only what is true. A pending constraint is a value in its migration, and one place looks at it: the commit,
which checks a transaction's net changes (`exec/recheck`). Before, an error was traced back to its migration by the constraint's *name*, and
only if its code began with 23.

*Who gives way* when a write breaks a pending constraint? Aborting the migration in the write's own entry would need no waiting at all. We kept
waiting: a unique index is often added because duplicates keep arriving, and it would then never be finished.

## The log took any change of a table for a conflict

That is right for a lone statement, which is simply run again. For an open transaction there were two options:

- *The migration waits for it,* as in PostgreSQL. That needs a register of open transactions across 200 workers, and a rule for a worker
  that is cut off. One idle client would hold up a migration, and in PostgreSQL everyone behind that.
- *Carry it over,* chosen. No migration rewrites a row, so a row of the old schema is always a row of the new. The gateway has the log confirm
  the rows that it read, moves its snapshot up, and checks its changes against the constraints that are new. That is the same check as above.

The price: the transaction comes after the migration in the log, and yet used the old default. No serial order has exactly that.
The fuzzer of histories showed where that would lose data: a migration copies a column and drops it, and a carried row brings a value for it
too late. So a transaction that wrote to a dropped column fails.

We first accepted the rest of that price, and an hour of the fuzzer showed why we should not. One transaction read a view, a second emptied
a table and replaced the view, and the first then inserted into that table. The first came earlier because it saw the old view, and later because
its rows survived. That is plain write skew, with a definition as one of the two things read. There were three ways to refuse it:

- *Fail whoever used a definition that has changed.* Simple, but `ALTER COLUMN SET DEFAULT` would fail open inserts, which a migration must not do.
- *Fail whoever writes to a table that a migration read.* Then `ADD COLUMN` with an `UPDATE` to fill it would fail every open insert.
- *Fail only when both hold,* chosen. The binder lists the views and defaults that a statement uses (`plan/premise`). The entry that publishes a
  migration records which of those it changed and which tables its transaction read (`cluster/rivals`). A migration that read nothing records nothing.

That first version knew only views and defaults, and only whole tables. Longer runs found the rest, so three things changed.

**Premises became complete, and fine.** A writer that uses an old column name is in the same position as one that uses an old default. So names, `*`, keys that
`ON CONFLICT` used, foreign keys that acted and grants are premises too. Nearly every write now has some, and "the migration read the table" would have
failed too many. So a rival keeps up to 64 keys that it read, by columns and not by index, since the index may be gone when they are needed.

**The leader no longer sees premises.** We had wanted them to become ordinary reads in its conflict check. They cannot: a read conflicts with any later write of it, and
a premise only if the same transaction also read the writer's rows. But the leader need not decide. It treats a rival as a change to the tables that it read,
the writer is sent back as for any altered table, and the gateway decides. A submission is no larger than before there were premises.

**A transaction with DDL is never carried over.** To count as earlier than a migration, a transaction must change nothing that the migration relied on. Rows are covered by the
rival's reads, but two transactions could each change a definition that the other had used, and both commit. Keeping every migration's premises would have found just those
pairs. We chose the plainer rule: such a transaction takes its place at its commit, so the definitions that it used must still hold there. Schema changes seldom race, and a
batch is run again anyway. The publication of a held migration had not been tied to a version of the catalog, and now is.

**What cannot be closed.** Suppose that one transaction changes a default, and a second then reads the table, before an older writer commits with the old default. The writer is
before the first, the first is before the second in real time, and the second is before the writer. The second may be a read from a cache, which leaves no trace. So the choices are:

- Fail every writer whose premise has changed, though nothing but a migration may have touched it.
- Have the migration wait for the open transactions. New ones must then wait too, or it may never end.
- Say what does hold, chosen: statements are bound to the schema of their snapshot, and the bound statements are serializable, in the order of the log.

Two details were not foreseen. A read through an index that is then dropped could not be confirmed, because writes no longer recorded that
index's keys; now they go on doing so for the minute that the log remembers keys at all. And the reads made by the check itself must be kept apart from the
transaction's own, or two inserts of one key would conflict through an index that later fails.

Stored tables brought the first of those back. A read of one that was then dropped became a read of all the tables beneath it, so on a busy table a `DROP` or a replacement of a view
failed nearly every open transaction that had read it. An independent review found that; the test of histories tells rows apart only by their tables, and could not.

| | |
|---|---|
| Go on keeping the table until those transactions have ended | Exact. But planners must not read it, drafts must not reuse it, and the indexes that its upkeep needs must stay too, under names that a draft may want. A dropped column would still end it at once. Not built |
| Compute the read again without the table | The reads of that need an index, which may never have existed. Not built |
| Have the changes beneath it write its keys | Chosen: it is what a dropped index already does, with the columns traced to their sources (`conflict/dropped.rs`) |

That is exact for an aggregate read by its columns, and for a join read by a column that is also its partners' key. Otherwise a write to a partner still meets every read.

## A transaction's DDL was run again at the commit

That was the simple way to get fresh ids and to follow other changes. It also took a second `now()`, and resolved names a second time.
Renumbering the bound objects would have meant rewriting every id inside every plan. So a transaction now reserves its ids through the log, at the
cost of one more entry, and at the commit its edits are merged with the others'. The footprints that let migrations run side by side decide whether they can be.
Two transactions that alter one table now conflict where they used to be replayed in turn.

Its reads are checked where the migration is *published*, not where it is declared. And a constraint on a table that it has not written is
checked online like any other. Before, the one `INSERT` with which a migration tool records its work made the whole table a read, so that on a
busy table such a migration could never commit.
