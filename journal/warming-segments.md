# Having the right segments, and soon

All figures are single runs. Those of one machine are from a busy one: the site at 500,000 accounts, with 16 workers on six cores and 40 reads to a write.

## The problem

At [full size](where-the-time-goes.md) the store's reads were 26 to 45% of a worker. Its metrics showed three things.

- **Loading was slow.** A worker took in 650,000 rows a second, which is 17 MB, so its 6 GB of mirrors took six minutes. Each was scanned from a replica's files, and built one list at a time.
- **Memory was full** once they were there, with 2.4 GB of the worker's own shards.
- **An overload emptied it.** Own segments fell from 2.3 GB to 0.5 within a minute, and a worker served 21,000 lookups a second for others while it found 17,000 in memory.

Nothing said which indexes were missed. Now `WEIR_LOG=info,weir_store::segments=debug` does, and two counters tell lookups of files from those that pass a resident segment by.

**Our wrong guess** was that the rule was too timid, since each of thousands of segments must earn its place. Hundreds were waiting to be loaded from the first second on. The limits were the speed of loading, and then room.

## Copying a mirror

| Option | |
|---|---|
| Scan a replica's files for each mirror | As it was. About 20 ns a byte, at both ends together (argued from the rate and the profile) |
| Copy a home's segment at exactly the asker's position, as groups were | The home must go back through its last edits, so the copy must be one quick reply. It fails for a large segment, a hot one, or an asker that lags |
| Copy at any later position, and replay all edits | Right for rows, whose edits can be repeated. A count would take some twice |
| **Copy at any later position, and say which** | Chosen (`segments/copies.rs`). Each run of pages has its position, and the asker passes over the edits that it has. Rows and groups take one way |
| Send pages as they are | It would spare dealing the lists into bins again, which is about two fifths of what is left. Not built: the page's layout would become a format between releases |

A table is now built in bulk (`builder.rs`). Records are dealt into 64 bins by their hash, and each page is allocated once, when the table's size is known.

| After a start | Before | After |
|---|--:|--:|
| Segments on a worker after 5; 15; 25 s, in MB | 17; 81; 155 | 74; 258; 331, which is all its room |
| Remote requests for a read then | 6.4; 2.2; 0.87 | 4.0; 0.75; 0.50 |
| Reads in the first minute | 390,000 | 675,000 |

The first run had less priority over other work, so trust the first two rows. Loading takes 5 ns a byte, and about two more for the sockets and fresh pages. The roofline of a copy is about 1.5: two copies, a page fault, and an allocation for 224 bytes.
On twelve real workers with their full-size share, loads ran at about 130 MB a second, and filled 8 GB in two minutes under load. After a restart of all, 70,000 reads a second were served in about 70 s, which a change to heavy keys had its part in.

| Trap | Planted bug |
|---|---|
| A group takes an edit that its copy had | `ReplayCopiedEdits` |
| A mirror is read before its worker has come as far as its copy | `InstallCopyEarly` |
| A run has a part of an entry. The home checks its last edit under the segment's lock, and else waits for the writer | |
| The home loads the segment again meanwhile, with other symbols. The copy is given up | |

`segments/tests/copies.rs` failed for each of the four when its condition was switched off. The simulator was not tried with them. A cluster that still has workers of 0.3 has no mirrors.

## Compressing values

Scaled to the full size, a worker's own shards of the indexes that are read take 7 GB, and the five hottest mirrors 8. There was room for 8 in all.

| Option | |
|---|---|
| LZ4 for each page or block | A page of 224 bytes hardly shrinks, a lookup decodes all its neighbours, and each edit compresses again (argued) |
| Shorter records for lists of one row | 2 bytes of 17 to 69 (argued) |
| **FSST for each value** | Chosen (`symbols.rs`). A lookup decodes only its own rows. Stories went from 34.5 MB to 19.6, comments from 21 to 10, and accounts from 13.7 to 10.6 |

The site's texts have sixteen words, so real ones will shrink less. Indexes of numbers do not shrink, and a sample shows that.
Only an index that would take a 32nd of the room is compressed. Choosing symbols was a tenth of loading here, where segments have a few MB. On twelve workers the mirrors of stories went from 1.5 GB to 0.84, and a home's comments in one index from 446 MB to 181. Rows that are written later stay as they are, so a segment whose rows are all rewritten grows back until it is loaded again.

## The split of memory

| For a worker at full size (argued) | Saves, in µs a read for each GB |
|---|--:|
| A mirror of stories by id | 11 |
| Its own shards of one index of comments | 3 |
| The last segments that fit, as measured on twelve workers | 2 |
| Answers and cells, from 1.5 GB to 3, if keys follow Zipf's law | 1.3 |

So segments are sure of three quarters of the caches' room, where they had four sevenths. A price that the views tell the store was designed and not built: at this size it gives the same answer, and it needs a model of what a larger cache would have hit.

Workers of 13 GiB stopped at 10.4 GB, since the engine was set aside 2.6 and used under 1.5. Above 4 GiB the caches may now have half of the engine's part too, as far as the measured size allows. Loads leave a 16th of the room free, and not an eighth.

## Staying in memory under load

- **A reader that lagged was sent to the disk,** once it was 1.2 s or 512 edits behind. That made it lag more. Edits are now kept from the views' position on, up to 4,096. That was not enough on twelve workers, where late operators sent 25,000 lookups a second past the segments. So once any lookup has passed one by, edits are kept for 20 s. Beyond that, a list that the table of changes knows to be unchanged is read as it is now (`TakeChangedListAsUnchanged`).
- **A large entry dropped every index that it touched,** if it might not fit in what was spare. A full worker has nothing spare, and entries grow in an overload. One may now overdraw a 16th of the room.
- **Segments that had been dropped for room were loaded again at once.** They now wait 20 s.
- **Loads had an eighth of a worker that was 80% busy,** even if it was busy with misses. They may now take twice what the misses do.

The second and third were found by reading, and their gains were not measured apart.

## Lookups in bulk

On twelve workers one view probed an index of follows 180,000 times a second on each, and so kept 2.1 GB of mirrors, while the homes lacked room for their comments. At full size that index would have taken nearly all the room.
A remote lookup among hundreds costs about 5 µs, and not 36. So of 64 or more that come together, only one in eight counts for a use.

## Roles, and forecasts

A segment is taken to be used at least as much as the median shard of its index, among those of which this worker is a home or among the others. A mean would let one hot key load a whole index.
So a lost worker's heir loads its shards at the next review, which a change of the placement brings forward. A home's segment need only pay for its load within an hour, and others within four minutes.

A worker that starts takes a peer's medians for its own uses, or those that it last saved (`forecast.rs`). With over 64 MB to load from a peer's forecast, it is not ready until it has most of that, or for 20 s.
When clients are there from the first second, loading is the limit anyway, so a forecast gains only the time before they come, and the first reviews.

## What it costs

`scripts/beyond-memory` took 35 to 48 µs a read at 128 and 512 MiB, and 36 to 47 before, in three runs each. The machine was too busy to show less than a fifth.
At 6,000 reads a second, from 45 s after a start, read p99 in each second was 9 to 53 ms, and 34 in that of a worker's crash. No run has compared the tail with and without loads.

## What stands in the way now

- **A scan with no key reads files.** Its cursor is a key of the engine, which must mean the same on every replica, and a segment is in the order of hashes.
- **An edit takes about 2 µs, and each index that a write might touch a little more.** With everything mirrored that was 10 µs a write on each worker, in small entries.
- **The homes' rarer indexes do not all fit.** On twelve workers half of the fills that waited did so for one lookup of their own disk.
- **Groups are added up from files,** even where their rows are resident. That was 5% of a worker while it warmed.
- **A replica that is no home reads its own files,** though the home has the rows in memory. That is a sixth of the lookups that miss a mirror on twelve workers, and a twentieth on forty (argued).
- **A worker that comes back is a home at once,** and reads files while its heirs still have its segments.
