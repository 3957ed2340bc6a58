# Splitting shards

`weir init` fixed the number of shards. Three workers got 32, so 96 replicas, and a 97th worker would have held nothing. A row's shard is part of its key on disk.

## The options

Only the last was built. The others were argued.

| Option | Why not |
|---|---|
| Many fixed slots in the keys, and shards as ranges of slots | A split would be free. But an ordered read with no key seeks once in each slot: 1,024 times for 32, in every small cluster, for ever. |
| Copy into a second placement, and then switch | Every disk needs room for all its rows twice, and clusters grow because disks are filling. A replica that is behind at the switch has nothing. |
| Split at one entry, and let both halves share the parent's keys for good | No row is rewritten. But after 3 workers had become 200, eight shards would share each parent, and every scan would read eight times its rows. |
| Let one half keep the parent's keys, and move out the other | Half the writing, but a tombstone for each row that leaves, and a compaction of all. A half that moves away and comes back would meet its own old rows. |
| **Split at one entry, read from the parent, and divide it locally afterwards** | Each row is written once more for each doubling. No two workers have to agree on anything but the entry. |

## What kept it small

- **Readers know nothing.** A snapshot is wrapped so that it shows the store as it will be. Scans, backfills, copies and rewrites all read through that, and cursors mean the same on a replica that has divided and on one that has not.
- **A division is a copy from oneself,** through the same [inflow](sorted-files.md) and by the same argument.
- **Inheritance is by index.** An index that is declared after the split has no parent, so backfills needed no change.
- **No split while a migration runs.** Loads and checks count by shard. A cluster that was never without one never split. So a minute after a split falls due, new migrations and `COPY`s are held back in rounds that double, up to eight minutes.
  To queue them behind the running ones was simpler, but one backfill of hours would then stop every `COPY`. Only the rounds' timing has a test. In one run by hand, 3 workers became 17 beside three clients whose staged `COPY`s always overlapped.
  The shards split 69 s after that fell due, no row was lost, and the longest `CREATE INDEX` of a small table took 29 s, on a very busy machine.
- **A load waits for its indexes to be divided.** To write its parcel twice would have needed a second order of keys, and a parent could have gone between the inspection and the commit.

## What had to change elsewhere

- A key must tell its shard, but a column of over 1 KiB is stored as its start and its SHA-256. Its shard now goes by that digest. To hash only the start would have put all values that start alike in one shard.
- A report that says "I have saved shard 5" means other rows before and after a split. Reports carry the number of shards. The leader takes a saved parent for both halves, since a replay would split it again.
  A worker that is about to empty its store does not hear a peer on the other side of a split at all.

## Measured

`scripts/grow`, once, with a million rows on eight cores: 3 workers became 36. There were 64 shards after 5.6 s and 128 after 8.1 s, and after 10.7 s each worker had 10 or 11 replicas.
None of 2,892 checked transfers failed, and the longest statement took 207 ms. The controller alone takes 3 workers to 201, with 512 shards and 7 or 8 replicas each. **No large store has been divided.**

The simulator splits at any moment, also during copies and earlier divisions. Its first run found a panic: a stale store was asked about a load, by the schema that it had stopped following.
After that, 31 seeds with 13 kinds of fault passed, of which 15 had split. Each of two planted bugs was caught by all 7 of 8 seeds that split.
