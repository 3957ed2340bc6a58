# Migrations meet transactions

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

The gateway alone could not make that check. Replacing a view changes no table, so the log saw no conflict and the writer was never carried
anywhere. The leader therefore checks too, and the submission brings the list. The record has tables and not keys, so that it stays small enough for every node to keep.

This does not make carrying serializable in general. A transaction that relied on an old name is still carried over a migration that read its
table. So is one whose view was replaced by one transaction and whose table was then read by another: to see that would take a record of every read.

Two details were not foreseen. A read through an index that is then dropped could not be confirmed, because writes no longer recorded that
index's keys; now they go on doing so for the minute that the log remembers keys at all. And the reads made by the check itself must be kept apart from the
transaction's own, or two inserts of one key would conflict through an index that later fails.

## A transaction's DDL was run again at the commit

That was the simple way to get fresh ids and to follow other changes. It also took a second `now()`, and resolved names a second time.
Renumbering the bound objects would have meant rewriting every id inside every plan. So a transaction now reserves its ids through the log, at the
cost of one more entry, and at the commit its edits are merged with the others'. The footprints that let migrations run side by side decide whether they can be.
Two transactions that alter one table now conflict where they used to be replayed in turn.

Its reads are checked where the migration is *published*, not where it is declared. And a constraint on a table that it has not written is
checked online like any other. Before, the one `INSERT` with which a migration tool records its work made the whole table a read, so that on a
busy table such a migration could never commit.
