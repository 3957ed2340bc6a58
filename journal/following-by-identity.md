# Following by identity

Logical replication names columns and spells labels as they were when a row was written. Weir sees the catalog only at its probes, and anything can happen between two.
Release 0.2 matched names against the definitions that it had seen, with a list of exceptions for names that came twice. Tests kept finding one more ([13.2](bugs/13.2-value-lands-in-another-column.md), [13.16](bugs/13.16-renamed-table-never-returns.md)).

## Columns

| Option | Why not |
|---|---|
| More exceptions, and the former shapes kept in the log | A swap that is undone within one transaction is in no shape |
| An event trigger that logs DDL | It takes a superuser, and runs in the application's migrations |
| Copy again whenever a column's catalog row changes | Right, but every `ADD COLUMN` would make a large table unreadable for minutes |
| **Ignore names, and count** | Chosen |

A change has its columns in the order of their numbers. Numbers are never used twice, new ones come at the end, and a dropped one never returns.
So between two shapes, the count tells which columns a change has, unless columns were both dropped and added, or dropped one by one in different places. Only a change that really has
such a count causes a copy. Renames cost nothing, even swaps, which 0.2 copied for.

## Labels

A label has no order in the stream to count by. Its catalog row tells that it has not been renamed since Weir saw it, but nothing of the time before. One new label is safe: any former name of it fails to parse.
Two may have swapped. So the shape notes them, with the next transaction id, and a value from an older transaction causes a copy. A position in the log would not do:
renaming a label locks no table, so a transaction that wrote the old name can commit much later.

## Tables

A table is its oid, with the server, the database and the transaction that made it. The oid alone was the first plan. But a server that is loaded from a dump gives the same oids to other tables, and grants would have moved with them.

The log lists unreadable tables by name, and 0.2 must be able to read that during an upgrade. So the names stay, and a rename changes the list in its own entry. A copy that is under way also goes by names.
Cancelling its task would leave its commit requests in flight, so the applier ends its term instead, which fences them.

Shapes of 0.2 name no server. Its tables, which may be wrong, are [compared with the upstream's](upgrading-followed-tables.md) after the upgrade.

## Checked

`crates/weir/tests/upstream/migrations.rs` draws migrations from four names of each kind, beside a writer, with restarts and broken connections. `SEED` and `MIGRATIONS` choose a longer run.
Six of its first eight runs failed alike: a table that was dropped under a view and made again stayed stopped until its next retry. The first fix for that took a new applier's
first look at a stopped table for a change, and copied it in a loop. A longer run found another loop: two enums that had swapped their names came to share one of Weir's, whose name could not suit both.
It also had a cutover rightly refused, for a default that named an enum which no column had, so a change of type now drops the default.

Of ten more runs of 210 migrations, the five on PostgreSQL 15 and four on 18 passed. In the other, a row had the wrong label. Two enums had swapped their names during its table's copy, and `format_type` prints
today's name even in an older snapshot, so the column was given the other enum. That cause was found by reading. A column now takes its enum's name from the snapshot.
