# Backing up the bound schema

**Partly superseded:** the previous encoding of the schema is [still restored](bugs/6.3-clauses-accepted-and-ignored.md), and each run of a restore has [a fencing token](bugs/1.13-late-step-of-a-restore.md).

A backup must be of one position, be taken under load, and fit a cluster of another size. The choices were
argued from the code; only the chosen design was built.

## The rows

**Copying the stores' files** would be fastest, but they are laid out by shard, each worker would have to keep the same
position, and a restore into another size would be a second way of moving shards, with no checks.

**One read-only transaction** already has all that is needed. It pins its position on every store, binds against that
position's catalog, reads from whichever replica answers, and streams within the statements' memory. A lost snapshot is an error. A large
`COPY FROM` already goes straight to the shards of whatever cluster it is in. So both commands are clients, and TLS,
passwords and grants need no new code. The price is one gateway for the whole backup, and an hour at most. Reading through
several would take a way to hand a snapshot from one session to another, which is not built.

## The schema

The first idea was `pg_dump`'s: write SQL, and run it. The catalog cannot be written back faithfully.

- A view's text has the names of the day it was made. Since then its table may have been renamed, a column may have given its name
  to another, and `*` may mean more. The script would have to rename everything back and forth around each view.
- Checks and defaults are written back for ORMs to take apart, with constants folded and their types guessed. Nothing promises
  that this text binds to the same expression.

Either could give a backup that restores without an error and answers differently. So `weir_backup` gives the catalog's own objects, as one
checksummed value, and two procedures put them back. They are DDL like any other: pure functions from one catalog to the next, carried out
by an ordinary migration. Flows and implicit indexes are left out and compiled again, as after `TRUNCATE`.

That has two costs. The encoding is the catalog's, so a release that changes it cannot read older backups until someone writes a
conversion; it must raise the image's format, and the rows stay readable as text. And plans name tables by id, so the ids are kept, and the cluster
must never have used any. An emptied cluster will not do: sessions and grants rely on an id never coming back.

## Two steps, and a marker

Rows are loaded between the two calls. Without foreign keys, tables that refer to each other or to themselves load in any order and side by
side. Without views, no load makes them start afresh. Without roles, no application can log in to half a database.

A sequence, `weir_unfinished_restore`, exists between the calls. It is what tells an interrupted restore, whose tables may be emptied and loaded again, from a
finished one with the same schema, whose rows are by now someone's data. Its id is above all of the image's, which reserves them.

## Measured

Once each, on a machine with a load average of about 200 on 32 cores, so the times are only hints. The site of `lanternpost load --scale 2 --views 300` has 41 tables
and 1,053,099 rows, and was on three workers of one thread and 512 MiB.

- The backup took 1.9 s, for 42 MiB. A second one was held to 500 KiB a second, and every table was truncated 2 s into it. Its files of rows were the same, byte for byte.
- Restoring that one into five workers, through two, took 39 s; making the site had taken 27 s. The 242 tables and views that were compared in the time allowed had the same rows.
- The first restore failed with `53200`, and so did the same `COPY` from psql: 261,727 rows of two integers. The estimate by which a `COPY` is staged
  left out the keys that a transaction looks up, so a narrow band of sizes was neither staged nor able to fit. The estimate now counts them, and a restore stages all but small files anyway.
