# Upgrading followed tables

**Partly superseded** by [what keeps a table from being read](what-keeps-a-table-from-being-read.md).

Release 0.2 could put values in the wrong column, so its followed tables cannot be trusted. Copying them all again [paused their readers, and could lose their rows](bugs/new-upgrade-empties-followed-tables.md).

| Option | Why not |
|---|---|
| Trust them | Wrong rows would stay for good |
| Copy into a second table, and swap | Views, grants and local indexes belong to the first. It also doubles the disk, for tables that are nearly all right |
| Compare at the snapshot of a new slot | The applier must not pass the slot's start, which is known only once the upstream's open transactions have ended. Reads would go stale meanwhile |
| **Compare at a plain snapshot** | Chosen |

Only the last was built. Between two rounds the applier exports a snapshot. All that it has applied was visible to an earlier probe, and so is in the snapshot. It then applies only what the snapshot has, until the stream
reaches the end of the log at that moment. Commits can become visible in another order than the log's. The stream shows that, and the comparison is then tried again. Both sides add up hashes of their rows.

The first version hashed packed rows, and found a sound table to differ: a query gives an enum's label where the table has its rank. It now hashes text.
It also copied a partitioned table, because the root left the publication. A part's stream now counts as whole while any one of the rows that publish it lasts, and the root is dropped only once the
partitions' own rows are on record.

Columns that 0.2 kept as text, such as `citext`, are converted by an ordinary online rewrite. If a view needs the text, the column stays so until the view goes, and the cutover names it. Copying such a table would only have stopped it.

0.2 may spoil a table without touching its shape. So a proof records the cluster's format, and one from format 2 is made again in format 3.
