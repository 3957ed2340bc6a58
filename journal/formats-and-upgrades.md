# Formats and upgrades

The log's format changed four times in a week, and each change meant a backup and a restore. Everything was postcard of
the live structs, with no tags, and no test opened a folder that another build had written. Even backups were fragile: reading
the previous one took a hand-written copy of each struct that had changed.

Only the chosen designs were built. The others were argued from the code.

## A backup's schema

| Option | Why not |
|---|---|
| Frozen copies of the old types | The image reaches some fifty types, and each release would copy them again, with conversions |
| JSON or CBOR | A restore sends the schema in one statement, and the catalog's limit is counted in postcard's bytes. With names in every value, the largest schema could not be restored |
| `serde-reflection` to find the layout | It keys types by their bare names, of which Weir has many twice. A new clash would have failed a backup, and only for a schema that had both types |
| **The layout once, then postcard,** as in Avro | Chosen. The layout is traced from the value as it is written, so nobody records anything |

The layouts of formats 5 and 6 were generated from the sources of `b762a0f`, and are read by the same code. The tests' image
grew from 2,902 bytes to 11,825. That cost grows only with the kinds of things that a schema has, and fits in the 64 KiB that a restore's statement had spare.
Functions were already named by their signatures, and a test now holds the 364 that 0.1 had.

## The folders of 0.1

Converting in place would need the old meaning of every entry, to replay the log of a crashed cluster. The old binary has that, so
`weir upgrade` runs it and goes through a backup. It runs on copies, which share RocksDB's files by hard links.

A node's address is its identity, so the old and the new cluster must each run at the real addresses, one after the other. That takes a coordinator.
Without any one of the following, acknowledged writes could be lost:

- **A barrier before the backup.** An operator who goes machine by machine still has workers serving clients while the first machine takes the backup.
  So nothing starts until every node's folder is locked by its own `weir upgrade`.
- **A fingerprint of the old data.** An upgrade fails, the operator runs the old cluster for a day, and then tries again. Resuming would restore yesterday's backup.
- **Hidden ports.** Clients that keep reconnecting would otherwise write to the copies.

Resuming a half-done restore was dropped. It would save time only after a failure, and had to tell a finished restore from a stale one.

One run, of a dev build on a busy machine: 500,000 rows (34 MiB) with a view, on three workers and three voters, killed during a throttled `CREATE INDEX`.
It took 68 s: 18 for the old cluster to finish that index, 2 for the backup, 37 for the restore, and 11 until every store had flushed.

## Rolling upgrades

| Option | Why not |
|---|---|
| Tags in every message | Bytes and time on the commit path. And an old node that skips a field which it does not know applies the entry differently, without a sign |
| A version agreed for each connection | An entry is encoded once and relayed as bytes, and a disk negotiates nothing |
| A version for the process to write in | Each node must learn of the raise before it encodes anything that follows from it. Learning it from peers' messages would let one stray new build raise a cluster. And the simulator has many nodes in a process |
| **Each value in the oldest version that can hold it** | Chosen. Encoding stays a pure function |

A new field takes no bytes while it has its default, and it keeps that until the log has raised the cluster. So before the raise a new build
writes the old build's bytes, which is what makes going back safe. It costs one byte for each message, entry and record. A build that knows two
versions also makes a counting pass over each value, whose cost has not been measured.

The leader asks each member for its version, and only while its own build is ahead of the cluster, so reports carry nothing more.

One run of the test replaced a node 16 times, forwards, back and forwards again, about half of them by a crash, and then tried the old build on a voter and a worker.
The checker found nothing wrong in 13,481 reads, 1,434 writes, 379 transactions and 30 migrations. 16 writes had an unknown outcome. That was before a stopping worker drained its sessions.

**Not checked by any test:** that new code waits for the raise before it makes a new value, or applies an old entry in a new way.
If it makes one too soon, old nodes refuse it rather than misread it. If it applies an entry differently, nothing notices.

## Freezing the types

Tracing types through serde needs a list of roots, and a sample for each type that validates its input. A type that is left off the list
is not checked, and nothing says so. Reading the sources finds every one. What no type describes (keys, packed rows, Raft's records) is held by
a real cluster's folder, of 50 KB.

The first reader used `syn`. It refused a slice pattern that rustc accepts. Worse, as a test's dependency it changed how cargo built
the macros, so the whole workspace was compiled once with that test and again without it. The reader now relies on rustfmt's layout.

## The formats before this

Each of these builds refused the folders of those before it.

| | `22a265a` | `70fb406` | What changed |
|---|---|---|---|
| The log | `weirlog8` | `weirlog9` | epochs of terms ([1.7](bugs/1.7-log-behind-the-workers.md)); the placement and its commands ([1.9](bugs/1.9-drain-drops-replicas.md)); migrations, sequences and the catalog ([1.5](bugs/1.5-write-lost-across-a-rename.md), [2.8](bugs/2.8-failed-migration-reported-complete.md), [2.23](bugs/2.23-dropped-sequence-starts-over.md), [4.6](bugs/4.6-migration-fails-a-valid-write.md), [6.3](bugs/6.3-clauses-accepted-and-ignored.md)) |
| The store | 13 | 14 | the same state; a key's column of over 1 KiB is its start and a hash ([3.2](bugs/3.2-long-keys.md)) |
| The node protocol | `weir/012` | `weir/013` | the same state; calls carry the epoch ([1.7](bugs/1.7-log-behind-the-workers.md), [new](bugs/new-uncommitted-tail-of-an-old-disk.md)) and name the node that they are for ([1.12](bugs/1.12-one-voter-counted-twice.md)); new messages or fields for recovery ([1.11](bugs/1.11-recovery-copied-a-rolled-back-log.md)), reports ([1.10](bugs/1.10-flush-behind-the-log.md), [3.1](bugs/3.1-write-into-many-indexes.md)), clocks ([2.10](bugs/2.10-one-clock-moves-the-log.md)), precedence ([3.10](bugs/3.10-reader-holds-back-all-writers.md)), large entries ([5.2](bugs/5.2-large-write-stops-all-reads.md)), deaf leaders ([5.6](bugs/5.6-deaf-leader.md)) and full disks ([5.8](bugs/5.8-failed-load-freezes-cluster.md)) |
| A backup's schema | 5 | 6 | clauses of indexes, and caches of sequences ([6.3](bugs/6.3-clauses-accepted-and-ignored.md)). Format 5 is still restored, and the files of rows are as they were |
| The calls of a restore | | | more arguments, so the command and the cluster must be of one release ([1.13](bugs/1.13-late-step-of-a-restore.md)) |

| | `70fb406` | `1d40c2a` | What changed |
|---|---|---|---|
| The log | `weirlog9` | `weirlogA` | a record of a voter's farewell ([5.18](bugs/5.18-restart-with-one-away.md)); new fields of rivals, submissions and waiting migrations ([4.6](bugs/4.6-migration-fails-a-valid-write.md), [4.5](bugs/4.5-failed-migration-fails-writers.md), [new](bugs/new-waiting-migration-ends-with-its-worker.md)); a new premise ([new](bugs/new-default-lost-with-its-column.md)) |
| The store | 14 | 15 | the same state; a key has the whole part of a long number in binary ([new](bugs/new-long-numbers-in-later-indexes.md)) |
| The node protocol | `weir/013` | `weir/014` | the same state; new messages or fields for farewells ([5.18](bugs/5.18-restart-with-one-away.md)), room on disks ([new](bugs/new-write-larger-than-the-disks.md)), open writers ([new](bugs/new-default-lost-with-its-column.md), [new](bugs/new-copies-that-did-not-wait.md)), large rows ([new](bugs/new-large-row-passes-small-worker.md), [new](bugs/new-large-row-on-a-slow-link.md)) and calls that reach the wrong node ([new](bugs/new-name-leads-to-another-node.md)) |
| A backup's schema | 6 | 6 | nothing, and format 5 is still restored. But a row that is over [the new limit](../docs/limits.md) is restored only into larger workers |

| | `1d40c2a` | `1892965` | What changed |
|---|---|---|---|
| The log | `weirlogA` | `weirlogB` | whom roll calls ask ([new](bugs/new-outage-with-one-worker-away.md)); rows have no values in unpublished places ([4.18](bugs/4.18-failed-migrations-use-up-columns.md)); long fractions ([new](bugs/new-long-fractions-hold-up-writes.md)); a new premise ([new](bugs/new-copy-forgot-a-removed-worker.md)) |
| The store | 15 | 16 | the same state, rows and keys |
| The node protocol | `weir/014` | `weir/015` | the same; new fields for submissions and open writers ([new](bugs/new-old-query-after-its-replacement.md)), pages ([new](bugs/new-replies-were-not-counted.md)) and unsound stores ([new](bugs/new-provisional-store-fails-again.md)) |
| A backup's schema | 6 | 6 | nothing |

| | `1892965` | `b762a0f` | What changed |
|---|---|---|---|
| The log | `weirlogB` | `weirlogC` | an epoch puts the members in doubt ([new](bugs/new-log-forgets-an-excuse.md), [new](bugs/new-old-log-replayed-differently.md)) |
| The store | 16 | 17 | the same state |
| The node protocol | `weir/015` | `weir/016` | the same; new fields for open writers ([new](bugs/new-late-opening-of-a-gate.md)) and copies of shards ([new](bugs/new-small-pages-copied-slowly.md)) |
| A backup's schema | 6 | 6 | nothing. But a large value that text would swell is written in a form that only Weir reads, and `weir backup` needs a cluster of its own release ([new](bugs/new-row-of-escapes-not-restored.md)) |
