# Verifying the indexes of 0.2

**Partly superseded** by [verifying before serving](verifying-before-serving.md). The checks now end before any client is served.

**Problem.** [Bug 10.1](bugs/10.1-dropped-index-loses-a-write.md) committed changes with a stale old row. Each replica then removed the wrong entry from every other index, and left the right one. So an index of 0.2 may have a row that its table lacks, or lack one. All replicas agree on that, so neither scrubbing nor repair sees it.

| Option | Verdict |
|---|---|
| Make `REINDEX` real, and tell users to run it | Nobody can know that they need it. Argued. |
| Rebuild every index at the upgrade | It needs room for a second copy, and holds up other DDL, for a fault that few clusters have. Argued. |
| Look each entry up in its table | A random read for each row, in both directions. Argued. |
| Compare checksums, and rebuild only what differs | Built. |

Raising the format from 2 lists all tables in the cluster's state. By then no node of 0.2 can write. The worker that leads migrations takes them one at a time (`crates/jobs/src/verify.rs`), so the work outlives any crash.
For each index it adds up the hashes of its rows, and of the same columns of the table, at one position and at a backfill's pace. An index that differs is replaced by an ordinary migration, under the same name. Its constraints are not checked again, since rows that break one would leave the wrong index in place for ever.

The first version stopped there, and its test still saw the wrong row. A view's key had been computed from the old index, and stayed cached. Restarting workers one at a time would not end that either, since each copies its peers' cells. So every operator above a table is evicted when that table leaves the list.

A new cluster also begins in format 2, and used to be raised up to a second after its first statement. It is now raised within milliseconds of its shards being placed, and `weir init` waits for that, so it has nothing to verify.

**Costs.** Every view is cold once more after the upgrade. Each index and, once for each index, its table pass through one worker. That was not timed at full size. In 0.3 a wrong index went on serving until its rebuild ended. [Now clients wait](verifying-before-serving.md). A computed index that has left out a row as too costly or failing may never match, and is then rebuilt three times for nothing.

**Test.** `the_indexes_that_release_0_2_left_wrong_are_rebuilt_and_no_others`, in `crates/weir/tests/upgrades/folders.rs`, opens a folder in which the binary of 0.2 met the bug.
