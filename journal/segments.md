# Segments: indexes in memory

All figures are single runs on a busy machine. [A later entry](warming-segments.md) has changed how segments are chosen and loaded, and their share of memory.

## The problem

A cold fill makes about ten lookups. At a million accounts each cost 20 to 25 µs, where three waits for memory would be 0.6. Five indexes took three quarters of them, mostly for other keys than the read's own, and so on other workers.

[Resident chunks](resident-chunks.md) could not close that. They were inside the engine, so they had only this worker's shards, the simulator never ran them, and nothing above could tell whether a row had changed.
With room for all they took 2.7 µs a lookup, and every replica kept its own.

## The design

A *segment* is one shard of one index, whole. `store/src/segments/mod.rs` lists its parts.

### A hash table, not a tree

The prototype had sorted pages under a static tree: 0.6 µs a lookup in batches, 1.3 alone, and 26 bytes an entry. But every lookup that matters gives its first column, and nothing needs the order between those.

| Option | |
|---|---|
| Sorted pages, with shared prefixes removed | Loading only appends. A lookup takes three or more dependent misses, a count walks its list, and the tree must split under readers |
| **A hash table from the first column to its list** | Chosen. Two misses. The page has each list's length, so a count of a million rows reads one. A load pays a miss for each list |

A short list is in its page. A long one is an array of blocks of 1 KiB, which is read from either end, and patched by copying one block. The table grows by linear hashing, a page at a time.
Entries are kept as the engine has them, so one reader of pages serves both (`read.rs`), with all its cases of bounds, cursors and long values.

### Recent positions

A fill reads at the cells' position, and a flow at the one before its changes. Both are a little behind the segments.

| Option | |
|---|---|
| A persistent tree, with a root for each position | No lock. But a patch copies about 2.5 KB of path, which is 600 MB of garbage a second at the target (argued) |
| A chain of old versions for each page | A split gives two pages one past, and a scan must then clip it |
| The latest rows only, for keys that have not changed since | Simplest. But a flow asks for exactly the keys that have just changed |
| **The latest rows, and the last edits to undo** | Chosen. A reader looks back through the edits since its position, which are mostly none. A segment keeps 512, or a second's worth |

A segment has one lock. A reader holds it while it copies a short list or counts a reference to a block, and evaluates nothing under it. The writer holds it for one edit.

### Who patches them

The plan had the disk's writer do it. Then mirrors would have needed a second way, and every repair, rewrite, debt and move of a shard would have had to remember the segments.
Instead they follow the stream themselves, in the store's task and just before the disk. So a segment is a function of the log alone, and only its first copy comes from a replica. The price is that a row of this worker's own shards is encoded twice.
A reader that is ahead of them applies the missing entries itself, if those are light.

| Trap | Why it cannot happen |
|---|---|
| A change is missed or taken twice while a segment is copied | One call, under the writer's lock, begins to gather and gives the position to copy at |
| Rows change with no entry saying so | A gap, a split, a load and another storage each drop the segments, and the loads under way |
| A replica lacks older rows | A replica says so itself, and another is asked. An index is not held while it is backfilled |
| Replicas differ | An index whose expressions can fail may be abandoned at one and not another. Neither it nor an unverified table is held |
| A segment proves absence only for its home's keys | It always has the whole shard |
| What was read outlives its segment | A key's hash has its segment's number. A number that is used again starts at a later position |

Eight bugs were planted in the copy, the gap, the split, the undoing and the table of changes, and `segments/tests.rs` caught each: `WEIR_PLANTED_BUG=GatherNoEdits cargo test -p weir-store --lib --features weir-planted/enabled segments::`.
None was planted for a load, which also gives the indexes new ids, or for a replica's debts. The simulator runs segments by use, and forces `mirrored`, `filed` and `churned`. It was not tried with those bugs.

### The table of changes

It maps the hash of a key to its last change, seven to a cache line, with a floor for what each line has forgotten. It starts at 64 KiB, and is replaced by one four times as large while it forgets, up to a 24th of the room.
The one before is kept for two minutes, so growing outdates nothing.

A first idea was to need no floor, since a full line has forgotten nothing later than its oldest way. But a reader with no lock can see one way before a change and another after it. A table with no tags was rejected by arithmetic: at 250,000 changes a second, an answer of ten keys would last 13 s.

### What is held

Each segment counts its lookups, answered or missed. One saves 12 µs if this worker has the shard, and 36 if not, and an edit costs 1.5. The sums fade in 30 s.
A segment is loaded when it has missed a twelfth of what loading costs. It displaces others that save under half as much for each byte, and goes after some minutes of no use.

A review goes through every shard of every index that has been read. At 48 workers of 512 MiB that took 7% of all time: there were 100,000 of those, and a full pool asks its caches to look at their room all the time.
Reviews are now further apart the more they have to see, and come early only if segments must go. What that gains was not measured.

Nobody knows a segment's size before it is read. One shard of an index is tried, for as many bytes as its uses have paid for, and the others are taken to be like it. So no new message was needed: a mirror is copied by the request that copies shards, which 0.3 has too.

### Loading

**What failed:** the first loader was a task that read 256 KB on a blocking thread, and rested in proportion to the time that took. On a saturated worker each return to the task took tens of milliseconds, and was then slept for twice more.
After 45 s of the site at 500,000 accounts it had loaded 47 MB, and 886 segments were waiting. Now a load from the disk never leaves its thread, pages from peers grow to 2 MiB, and six loads share each thread's turn. The same run then had 670 MB, and none waiting.

Loads work in slices of a millisecond, and take three fifths of what clients leave: from an eighth of the cores to half. An overloaded worker gives them half too. Idle time would never come there, and it may be overloaded for lack of them.
A peer takes longer to read a page than the asker does to take it in, and every worker is both. So the asker rests for the two. What this pacing gains in readers' tails was not measured.

### What a lookup costs

One thread, 8 million rows in two indexes, and uniform keys, so nearly every lookup waits for memory. The command is `cargo test --release -p weir-store --lib lookups_and_edits -- --ignored --nocapture`.

| µs | Lent, in batches of 16 | Lent alone | As a page, for a peer |
|---|--:|--:|--:|
| One row | 0.29 | 1.1 | 1.4 |
| No row | 0.18 | 0.9 | 1.3 |
| The count of a list of 20 | 0.29 | 0.9 | |
| Its first 10 rows, or its last | 1.4 | 2.0 | 4.8 |

The roofline was 0.6 in batches. An edit takes 1.8 µs, with its encoding and its record in the table of changes. An entry takes 26 bytes by its id, with a name of six letters, and 20 in a list.

### Homes

A key's home was any replica of its shard, by a hash of the key. So each would have held the whole shard.

| Option | |
|---|---|
| A segment of only its home's keys | Each load scans three times what it keeps, and a change of replicas changes what absence means |
| One home for each shard | With 4 to 8 shards a worker, the busiest has up to a quarter more than the mean |
| **One home, or two or three where that evens the load** | Chosen (`cluster/src/homes.rs`). For 4 to 40 workers the busiest has 0 to 11% more keys than the mean, and at most a tenth of the shards are in memory twice |

A lookup used to join a request to any replica that was being asked anyway. That would now read files to save an item of a frame, so it was deleted, with the greedy cover that chose such replicas.
A gateway still prefers a replica in its own zone. With three zones each shard is therefore in memory three times, as far as that fits.

## What it gains

The site at 500,000 accounts, 4 workers on 4 cores, 40 reads to a write, in the first minute or so after a start. Runs of one build differed by up to three times, as heavy keys were still being computed, so trust the counts.

| For a read | Reads of files | Remote requests | Workers' µs |
|---|--:|--:|--:|
| Before | 5.4 | 0.67 | 447 |
| Segments alone, read as pages | 1.7 | 0.28 | 351 |
| With homes by shard, reading in place, counts as segments, and the other changes of that day | 1.1 | 0.23 | 149 |

In the last run a worker had 660 MB of segments after a minute, and loading them was still 15% of its time. Homes by shard were not measured by themselves.

`scripts/beyond-memory`, whose files are ten times the smaller memory, in thousands of reads a second. The later build has those other changes too.

| | Before | After |
|---|--:|--:|
| 128 MiB, files in the kernel's cache | 27 to 34 | 34 to 42 |
| 128 MiB, from the disk | 12 to 17 | 25 to 26 |
| 8 GiB | 29 to 34 | 43 to 62 |

[Direct reads](direct-reads.md) stay. A sixth of the time in that run of the site was still theirs, for loads, scans and the indexes that are not worth holding.

## What stands in the way now

- **A scan with no key reads files,** even where its segment is resident. The chunks served those too.
- **Decoding a row takes 0.1 µs,** so ten rows cost five times their lookup.

## When memory is full

At full size loading still took 14 to 26% of a worker, six minutes after a start, with no change in what it held in all. Indexes with a few uses a second came and went by hundreds of megabytes.
A home's segment needed only to pay within an hour, and rates that fade in 30 s pass each other by chance. Once the room is nearly full, a load must now gain its cost in a minute, beyond what it displaces. [The full run](where-the-time-goes.md#the-third-full-run) has what that gained.
