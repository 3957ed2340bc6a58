# Backing up in shares

A backup was one session, at about 600,000 rows a second: over an hour for 3 billion rows, and a snapshot was kept for an hour.

| Option | |
|---|---|
| Workers write their shards to their own disks | The fastest. But the backup is then on the machines whose loss it is for, and gathering it needs a channel that Weir does not have. |
| A table for each session, as `pg_dump --jobs` does | Two tables are half of Lanternpost. |
| **Each session reads some of the shards, of every table** | Even, and mostly from the worker's own disk. The files are as before, so old and new backups restore alike. |

The sessions share a position by naming it. Each worker still has it in its stream's window, so no message was added. One that has not is left out. The setting also names the cluster:
a URL of another cluster would otherwise have given its own rows at the same position.

| 3 million rows, three workers of two threads on eight cores, seconds | One session | Six |
|---|---|---|
| Backup, alternately | 5.96, 5.34, 4.97 | 1.50, 1.38, 1.23 |
| Restore | 9.57 | 4.41 |

All rows still pass through one client machine, which is the next limit. Nothing was run for an hour: only the lease's unit test covers that.

**A mistake,** which an audit found by reading. The first version admitted its statements as any others are. For a table that follows PostgreSQL that can refresh the snapshot, which would have dropped
the share too, and every session would have written all the table's rows.
