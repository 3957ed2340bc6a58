# An UPDATE or a DELETE of millions of rows

A statement's changes were one entry of the log. A million rows were refused with `53200` or `54000`, and a few hundred thousand held up every table while they were applied.

## The options

- *Many entries, with a last one that commits.* Every follower, cell and conflict check would have to know of changes that may yet be undone.
- *A shadow table,* as for a change of type. It costs as much as the table is large, however few rows change.
- **Stage it as a [load](loads-larger-than-memory.md).** Loads were already atomic, durable on a majority and paced. They lacked only a record that removes a key.

The statement runs in parts, each a small transaction on one snapshot, with every constraint (`exec/src/write/parts.rs`). Replicas look only for two new rows with one unique key.

Its table is locked against other writers. Without that, one small write in a minute's work would have it run again, for ever. A statement is first tried through the log, since no statistics say how large it is.
That wastes the reading of at most 100,000 rows.

A replica that missed a load used to copy its shards over what it had. That would keep removed rows, so after an edit it empties them first.

Parts are the same as the whole only if they do not meet. So a statement with `RETURNING`, one that sets off a cascade, and one in which a row takes a unique key that an old row has,
stay in the log, with its limits.

## Measured

A million rows take about 10 s, and [another table's writes](figures-before-0.4.md#loads-indexes-and-the-disk) wait for under 20 ms. Workers of 128 MiB updated and deleted 150,000 rows, and peaked at 101 MiB.

In 32 statements on 130,000 rows, 26 of them beside a worker that was killed, wiped or paused, or beside the killing of all, every index and view then showed the whole statement or none of it.
The simulator's tables are too small to be staged in this way, so it does not cover this.

**A mistake.** In a block, the first attempt's memory stayed leased after its writes were undone, so the staged attempt failed for want of it.
