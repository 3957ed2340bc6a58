# Past audits and fault runs

What was run, and what it found, up to release 0.1 (`b762a0f`), when views still had stored tables and transactions took no locks, and [each audit since](#after-views-were-rebuilt), with the latest at the end. The numbers are those of
[the list of promises](../tools/audit/promises.md). The text is as it was then, so "latest" and "open" mean at that time.

## Each promise

| | Promise | Source | How `make audit` checks it | Bugs that broke it at `22a265a` | At `d84d0fd` |
|---|---|---|---|---|---|
| | **Durability** | | | | |
| 1 | A write is acknowledged only once a majority of its replicas hold it durably | spec | Power loss of any nodes, or all at once, drops what was not synced. Then as 2 | 1.12 | held |
| 2 | No crash, pause or partition of a minority loses an acknowledged write, or applies it twice | spec | Every table is read whole through every worker at the end. A contested counter must have each increment once | 1.7, 1.10, 1.11 | held |
| 3 | A node with an old or empty disk catches up before it votes or answers ⚠a | spec, operations | Old and empty disks for one worker and a minority of voters at a time, beside other faults. Then as 2 and 8. A zone loses its disks | 1.7, 1.11 | held |
| 4 | `40001` and `57P03` mean no effect, and so does a rollback. Only `40003` or a lost connection leaves a write in doubt | spec | Each write is numbered, so its retry shows whether it took effect. No read may show a refused write or view. A worker is made deaf, for up to 22 s, just as an insert, a staged `COPY`, a redone update, a `setval` and DDL with a timeout commit | 2.1 to 2.3 | held |
| 5 | A large `COPY` is atomic, keeps every constraint, and is durable on a majority of each shard's replicas | README, migrations | Staged loads of up to 15,000 rows under faults, seen whole or not at all | | held |
| 6 | A full disk loses nothing, and the node goes on by itself when there is room | operations | One node's file system is filled, or those of all workers or all voters, or those of two workers again and again, or a write is larger than the room on every worker. Then as 2, 24 and 25. Deleting half of a full disk's rows must make room | 3.5, 5.8, 5.9 | held |
| 7 | A damaged log, store or backup is refused or repaired, and never taken for other data ⚠b | security, operations | A bit of a worker's store or a voter's log is flipped, or a sector fails to read; a bit on every worker at once; a lone voter's log is cut short. Then as 2, 8 and 25. Flipped bits of a backup must be refused | 1.8, 3.6, 5.14 | held |
| | **Right answers** | | | | |
| 8 | Every read equals its query over one prefix of the committed writes, the same for all tables: nothing missing, doubled or torn | spec | Each answer must be SQLite's at a prefix. All the prefixes that reads show must lie in one order | 2.4, 2.6, 2.9, 2.16 | held |
| 9 | That prefix follows real time, and a write acts on all writes acknowledged before it was sent | spec | No prefix may have a write without one acknowledged before it was sent. Each write's count of rows must be SQLite's. `setval` to `max(id)` must see the last row | 2.22 | held |
| 10 | Statements and transactions are atomic and serializable. A block, a pipelined batch and a cursor each have one snapshot ⚠c | spec, sql | All the reads of one share a prefix. Those of a writer must still hold at its commit. Transfers keep their total, also in a batch that is run again beside `ADD COLUMN`. A `COPY` fails with its batch. Pipelines with a Flush meet rivals. A row may not come from a default or a view's query that had been replaced before it was found absent, even if its writer was cut off. No block may both insert a duplicate and use the key that forbids it | 1.5, 1.6, 2.19, 2.32 | [**broken**](bugs/new-old-query-after-its-replacement.md) by a block that reads a view, and writes over 2 s after its replacement began. One whose view was dropped held |
| 11 | Upqueries that race writes neither count twice nor drop. Any `--view-memory`, even 64 KiB, gives right answers | spec | As 8, with `--view-memory` down to 64 KiB | | held |
| 12 | No partial state from a crash leaks into a view. A view is right while its stored tables are built, suspended or learned | spec, sql | As 8, on 26 views over 8,000 to 60,000 rows, while stored tables are suspended, rebuilt and learned | 2.4 | held, over 8,000 rows |
| 13 | A view of `now()` equals its query at one position and one time, which is recent ⚠d | spec, sql | Some whole second, at most 2 s older than the bound allows, must explain all of a transaction's reads. That must hold again 10 s after a node's clock was wrong, by up to a year | 2.10, 2.17 to 2.19 | held |
| 14 | Every published constraint holds of the committed rows, across shards and all ways of writing | spec, promises | Racing inserts and cascades leave no orphan, duplicate or negative balance. A constraint that rows break must fail. Updates move rows among three unique keys, alone and in races | 2.7, 2.25 | held |
| 15 | A sequence never gives a value twice ⚠e | spec, sql | Every value that an insert returned; and a restored sequence must be past its table. A worker is cut off during `setval` | 2.22, 2.23 | held |
| 16 | Results, types and SQLSTATEs are PostgreSQL's. What is not supported gets `0A000`, and nothing is accepted and ignored ⚠f | spec | The rows of these queries, chains of writes in `WITH`, long numbers as keys, portals and the line ends of `COPY`. `make fuzz` and `make conformance` do the rest | 1.1 to 1.4, 1.16, much of list 2, 4.16, 4.17, 4.19, list 6 | held |
| 17 | A stored table never fails a write, and only a block ever gets `40001` ⚠g | spec, sql | A division by zero suspends one. `40001` outside a block is a violation | 4.3, 4.12 | held |
| | **Freshness** | | | | |
| 18 | Every successful read reflects all writes acknowledged more than `weir.max_staleness` (1 s) before it was sent ⚠h | spec | As 8, with no allowance. Clients stay on workers that are paused, suspended or cut off. Some raise the bound to 4 s. The cluster's bound is lowered while one is cut off | 2.17, 2.20, 2.21 | held |
| 19 | `session`: a connection reads its own writes and never goes back in time, across views too | spec | A connection's own writes, and each prefix that it has seen, bound its other reads. No window may show it a row that it has expired | 2.17 | held |
| 20 | `strict`: a read reflects every write acknowledged, or seen by any read, before it was sent | spec | Every acknowledgement, and every prefix that any read has shown, bounds them | 2.17 | held |
| 21 | A healthy cluster refuses no read for staleness, and no write ⚠i | spec | Any refusal or lost connection is a violation, from 5 s after an episode has ended in health. A rival is no excuse | 5.1, 5.2 | [**broken**](bugs/new-conflicting-batch-called-unavailable.md) by a pipeline with a Flush |
| 22 | A raised bound keeps serving through an outage ⚠j | spec | With all voters dead, every worker must answer a connection whose bound is an hour, in a block too. So must one with another worker down, since before or just as they went | | [**broken**](bugs/new-outage-with-one-worker-away.md) if a worker fails with the voters |
| 23 | `/ready` is 200 only while that worker's reads are fresh | spec | With all voters dead for 2 s, no worker may be ready | | held |
| | **Availability and recovery** | | | | |
| 24 | A fault costs time only: once it ends, the cluster becomes healthy with no operator, and every statement ends ⚠k | spec, operations | Health within 150 s of each episode, and a reply to each statement within 150 s. Slow disks and overload are among the faults. So is the restart of one voter of three while another is away | 4.3, 4.4, list 5 | **broken** by a crash with one voter away: [5.18](bugs/5.18-restart-with-one-away.md) |
| 25 | The same command line restarts a node on an intact, empty or old disk. No node exits because peers are away | spec | Any exit that was not a fault is a violation | 3.5, 3.6, 5.17 | held |
| 26 | While one node is down or cut off the others serve. A crashed worker's shards are rebuilt, or copied to others, while writes continue | spec, operations | Beside one such fault, all other workers must read and write within 30 s, even if the leader dies beside a slow voter. Outages outlast `weir.give_up_after`. Single links break in one direction, or are reset | 5.3 to 5.6, 5.10 | held |
| 27 | `healthy` is true only when every member is up and caught up, and every shard fully replicated ⚠l | spec | The next disk is destroyed on its word. After a drain with nowhere to go, it needs three replicas of each shard | 1.9, 1.10, 5.11 to 5.13 | held |
| 28 | A worker joins by being started. `weir drain` returns when its shards are elsewhere. SIGTERM ends a node cleanly | spec, operations | A drained worker is destroyed, and an empty one joins. The voters restart just as one, or most, have been drained and stopped. A drain with nowhere to go must not return. SIGTERM must end a node in 60 s | 1.9 | held |
| 29 | A voter can be replaced, at its own address or at another, and the old one then counts for nothing | operations | Both, under load, and while the leader is paused and the command killed. The old voter comes back on its old disk | 1.12, 5.17 | held |
| 30 | Under faults a client sees only `40001`, `57P03`, `40003` or a lost connection | spec | Any other SQLSTATE that is not due is a violation | 4.1 | held |
| 31 | `weir init` run again changes nothing. A folder of another cluster, role or format is refused | spec, operations | `init` is run again under load. A worker is given another cluster's folder, and a voter's. With `--older`, each release is started on the other's folders, and must serve them rightly or refuse them unharmed | | held |
| | **Migrations** | | | | |
| 32 | A completed migration's views match their queries over all existing data | spec | Each new edition of a view is read as in 8. At the end, every view is read whole through every worker | 2.8, 2.24, 4.10 | held |
| 33 | It shows on every connection at once, and a replaced view switches at one position ⚠m | spec | Each answer names its edition, which must be the last acknowledged or a later one, under any bound. Exports and literals meet changes of their columns. A view is replaced while a worker is cut off, and through one that has just joined or come back. A block may not mix the views and defaults of two schemas. An `INSERT` is prepared on a worker that is cut off while its column is widened | 2.21 | held. Through a worker that had just joined or come back it was not checked: no worker that was cut off gave an answer to judge |
| 34 | Existing views keep serving throughout | spec | With no fault, no read may fail, or take 4.5 s, while two clients migrate and a third replaces a view | 2.6, 4.1, 4.9, 4.10 | held, from 128 MiB up |
| 35 | A migration may delay a write, but never fails or loses one, in an open transaction either ⚠n | spec | Blocks stay open for seconds. With no fault and no rival, they must commit. Their rows must outlive a rebuild of their table by rename. Five kinds of write meet 19 migrations, before or after them, with savepoints, cursors and DDL. Their values must outlive the replacement of a column by add, copy and drop. One must commit after 300 migrations, and after 60 builds on small nodes | 1.5, 4.1, 4.5 to 4.7 | [**broken**](bugs/4.6-migration-fails-a-valid-write.md), with no loss: for a block that has read `pg_catalog` and is then silent, and for a writer whose worker is cut off |
| 36 | A migration that is pending, fails or is cancelled changes no answer and no write's outcome, and leaves nothing behind | spec, migrations | Constraints that fail and views that time out, beside all the other checks. A `COMMIT` waits for an index that fails. No index may be left, no column's place used up, and no value may show in the next column | 4.5, 4.18 | held with no fault. [**Broken**](bugs/new-waiting-commit-loses-with-the-leader.md), with no loss, for a waiting `COMMIT` whose leader is lost |
| 37 | A migration goes on if its client disconnects or any node dies, and ends ⚠o | spec, migrations | Each must reply within 150 s, and none be left at the end. Beside one fault, a small one must end within 30 s. Faults land on a rename that waits for a writer | 4.2, 4.3, 4.13 to 4.15, 5.10 | held |
| 38 | A backfill does not stall writes to other views ⚠p | spec | With no fault, no write to another table may take 5 s, and no lone write 30 s | 4.8 | held |
| 39 | A stored table that is suspended, truncated or loaded beneath is built again by itself | sql, operations | At the end, `weir_views` must show all as `serving` within 150 s | 4.9 | held |
| | **Bounded resources** | | | | |
| 40 | `--memory` bounds a node's resident memory, and 128 MiB is enough to run ⚠q | spec | Each node's peak, from 128 MiB to 2 GiB, through an overload, rows of 18 MB and a write of 30 MB into a dozen indexes | 3.1, 3.2, 3.4, 3.15 to 3.18, 5.13 | [**broken**](bugs/new-copy-line-passes-memory.md) by a very long line of a `COPY`, at 134 MiB of 128. The other workers of that run peaked at 113, and those of 256 MiB at 192. Not checked, and known to break it: [rows of megabytes](bugs/new-large-rows-still-pass-memory.md) on a worker that joins or builds an index |
| 41 | Every queue, window, result and retry is bounded. The log is cut, and dropped indexes and stored tables are freed | ARCHITECTURE 8, operations | Only that every voter cuts its log, and that a store shrinks when indexes, stored tables and tables are dropped | 3.19, 4.3, 5.9 | held |
| 42 | A storm of upqueries does not swamp the shards. A costly key, view or expression slows and fails only its own readers ⚠r | spec, ARCHITECTURE 12 | Only that other workers serve within 30 s while 48 clients make costly misses on one | 3.10 to 3.14, 4.9, 4.11 | held |
| 43 | No statement exhausts a stack or stops a node, and one that runs for ever can be cancelled | sql, security | Endless reads must end at their `statement_timeout`, and statements nest up to 50,000 deep. `crates/weir/tests/limits.rs` does the rest | 2.5, 3.3, 3.7, 3.13 | held |
| | **Backups** | | | | |
| 44 | A backup is the database at one position, with every write acknowledged before it began. One that fails says so | operations | Slow backups run throughout. Those restored must be one prefix, within their time | 3.19, 3.20 | held |
| 45 | A backup that succeeded restores into a new cluster of any size: rows, constraints, views, sequences, roles, settings ⚠s | operations | The last two are restored, into two workers and under faults into three, and all tables and views read, with a role and a setting. One table has a `CHECK` on the clock. So is the largest row that small nodes take, and with `--older` another release's backup | 1.13 to 1.15 | held |
| | **Security** | | | | |
| 46 | Beyond loopback and without `--insecure`, nodes demand certificates, and clients TLS and a password. HTTP is gated too | spec, security | On an idle cluster with certificates: no TLS, no password, HTTP, another authority's node, and a node beyond loopback without any. With `--certificates` the whole run has them, and every worker is tried under faults with no TLS, no password and an old one | | held, on an idle cluster and in one run with `--certificates` |
| 47 | A role does only what it was granted. `REVOKE` and `DROP ROLE` apply from the next statement ⚠t | security | A read, a `FETCH` or a `COMMIT` that follows one must fail, on any worker, beside faults, and on one that has just been cut off | 2.21, 3.9 | held |
| 48 | Every view is a security barrier: no error shows a row that it hides. Nor does a constraint's, to a role that may not read it | security | A role casts a column whose hidden rows would fail, and breaks a check with a default that it may not read | | held |
| 49 | Only a salted verifier of a password is stored, and nothing shows it. A wrong password and an unknown name look alike | security | The password is looked for in every file of a cluster, and the two answers are compared | | held |
| 50 | No bytes from a client, a stranger or a node of another cluster stop a node ⚠u | security | Random bytes are sent to every port, and 800 connections say nothing. A worker has another cluster's folder. `make fuzz-inputs` does the rest | 3.3, 3.4 | held |
| | **Further promises** | | | | |
| 51 | A `WITH` query, a subquery or a view is one set of rows, however often a statement or its transaction uses it | spec, sql | Batches are archived by `WITH ... LIMIT` and through a view. No row may be lost or doubled. A pipeline must delete the batch that it read before its Flush | 1.1, 1.2, 2.11 to 2.15 | held |
| 52 | Rows keep the order of an array, a series, a window, or an ordered subquery or view | sql | An array that is joined to a table, and an ordered subquery | 2.16, 2.31 | held |
| 53 | A transaction reads as of its first statement. One that asks for a weaker level is serializable, and says so | spec | The first as 10. A block that asks for `READ COMMITTED` must say `serializable` | 6.2 | held |
| 54 | DDL succeeds if and only if it was published. A write that a completed migration has made invalid gets PostgreSQL's error | spec, migrations | As 4, 14 and 33, for views, indexes and constraints that fail or time out | 2.3, 2.8 | held |
| 55 | A change that would break a view is refused, and a view works on after what it uses is renamed or widened | migrations | Columns are widened beneath all views, and then as 8. A table or a column that a view uses must not be dropped | 4.17 | held |
| 56 | `weir force-recovery` on an intact disk loses nothing. On any disk, no write that is acknowledged after it is lost | operations | Both, and then as 2 | 1.7 | held |
| 57 | Writers of one hot count do not fail each other | ARCHITECTURE, sql | Hot stories and counters, as 17 and 21 | 4.3 | held |
| 58 | Any worker gives the same answer, however reads are routed, and the rule for a key's home does not change | routing | Clients choose workers at random. The rule is not checked | | held for the answers. The rule was not checked |
| 59 | Each shard has three replicas, in different zones where it can, so a zone can be lost | operations | Three replicas as 27. With `--zones 3` each shard must be in all three, and one then loses its disks | 1.9 | held |
| 60 | `weir status` says what is wrong, needs no leader, and exits with 1 unless the cluster is healthy | operations | A worker and then two voters are killed, and each must be named | 5.11 to 5.14 | held |
| 61 | A restore checks every file before it changes anything, and one that is interrupted can be run again. Only its owner can read a backup | operations | A damaged backup must leave the cluster new. Restores are killed, or nodes beneath them are, and run again. Two race, and the cluster must hold exactly the one that succeeds. The files' modes are read | 1.13 | held |
| 62 | `weir migrate` runs a file a statement at a time, and stops at the first error | migrations | A file with an error in a block | 2.33 | held |
| 63 | A cancel request, `statement_timeout` and `idle_in_transaction_session_timeout` end what they name, and nothing else | migrations, security | DDL and reads with timeouts must reply, a sleep must be cancelled, and an idle block must end | 3.11, 3.13, 6.1 | held |
| 64 | A worker checks a password only while it is fresh. Sessions beyond `--max-connections` get `53300` | security | On an idle cluster with certificates | | held |
| 65 | Nodes of different protocol versions refuse each other, and a node that finds an invariant broken stops rather than answer wrongly | operations | With `--older`, a worker of each protocol is started in the other's cluster. Invariants are not checked | | held beside `b05d1e5`. Invariants were not checked |
| 66 | `weir up` resumes the cluster in its folder, and SIGINT or SIGTERM stops all of it. `make demo` and `make test` work on a fresh machine, or say what it lacks | spec, README | `weir up` is stopped by each signal and resumed. The `make` targets are not checked | | held for `weir up`. The `make` targets were not checked |

## Runs of `make audit`

Each run had four cores of a busy machine, three or five voters, and three to eight workers of 128 MiB to 2 GiB. A *trial* is [a short history with a verdict of its own](../tools/audit/README.md#how-it-works).
Early runs left out kinds of request or fault whose bugs were known to be open, so that those would not hide others. From `5e7b904` to `8a9f623`, none did; later runs vary what they leave out. The audit was widened at `70fb406` and `1d40c2a`, which is why it finds more from there on.

| Commit | Runs | Seconds of load | Faults | Reads | Writes | Trials | Promises broken |
|---|---|---|---|---|---|---|---|
| `22a265a` | 4 | 430 | 41 | 85,454 | 31,680 | 4,565 | 2, 4, 8, 9, 10, 13, 16, 18 to 21, 25 to 28, 33, 35, 37, 40, 45, 47, 51 |
| `cbc64db` | 2 | 350 | 49 | 69,533 | 25,486 | 2,397 | 4, 8, 10, 16, 19 to 21, 25, 30, 33, 35, 40, 45, 47, all by bugs that were not fixed yet |
| `3fe9610` | 2 | 440 | 59 | 53,175 | 25,887 | 5,149 | 26 and 37 (5.6); 35 (1.5, with lost rows, and 4.6); 40 |
| `de790c2` | 1 | 220 | 32 | 28,407 | 14,960 | 3,055 | 35 (1.5) |
| `476a7d5` | 1 | 130 | 18 | 21,600 | 9,256 | 2,555 | 35 (1.5 and 4.6) |
| `2834210` | 3 | 640 | 90 | 91,254 | 44,124 | 6,221 | 40. Blocks with DDL and rebuilds by rename were left out |
| `5e7b904` | 5 | 850 | 123 | 116,957 | 65,225 | 10,076 | 35 (4.6); 40 |
| `c40c00d` | 1 | | 34 | 29,206 | 16,529 | 3,410 | 35 |
| `70fb406` | 6 | 1,070 | 126 | 149,710 | 79,783 | 16,299 | 35, **with lost values**; 51; 10, 21, 22, 24, 36, 40, 45. One run was ended early, when a write that was larger than the disks froze the cluster (6) |
| `065494e` | 1 | 300 | 43 | 36,639 | 14,471 | 4,853 | 10, 17, 22, 24, 35, 37, 40, 45 |
| `857fb81` | 4 | 870 | 109 | 111,079 | 52,775 | 16,506 | 35, **with one lost value**; 10, 17, 21, 37, 40 |
| `69a2904` | 3 | 540 | 61 | 78,301 | 40,664 | 10,116 | 10, 21, 22, 24, 36; and 35 by one `42703` that was due, for which the check has been corrected |
| `4522112` | 2 | 410 | 53 | 52,785 | 24,261 | 14,376 | 21, 22, 24, 35, 36, 37, 40 |
| `dba0986` | 2 | 340 | 49 | 45,821 | 24,524 | 5,015 | 21, 22, 24, 35, 36. A third run was stopped unchecked after half a minute, to make way for the next commit |
| `8a9f623` | 1 | 330 | 44 | 49,136 | 27,152 | 3,729 | 21, 22, 24, 35, 36 |
| `1d40c2a` | 4 | 590 | 91 | 86,008 | 45,448 | over 7,200 | 6, 10, 21, 22, 24, 35, 36, 40. Two new trials also named 30 and 33 for errors that were due, and were corrected |
| `f6e24cc` | 4 | 590 | 63 | 74,549 | 42,705 | 10,535 | 21, 24, 35. One run had no faults. A fifth was stopped unchecked, to make way for the next commit |
| `e8689bf` | 1 | 150 | 19 | 15,839 | 6,463 | 2,224 | 10, 21, 22, 24 |
| `1892965` | 2 | 525 | 23 | 64,639 | 34,543 | 8,157 | 10, 21; and at 128 MiB 30, 34 and 40. A trial that waited for itself named 24, and was corrected |
| `b05d1e5` | 8 | 1,590 | 147 | 166,079 | 83,268 | 19,098 | 10, 21, 22, 24, 35, 36; and at 128 MiB 34. Two runs had no faults |
| `b05d1e5`, by the recorder as it was at `22a265a` | 1 | 170 | 32 | 16,322 | 6,528 | | none |
| `b5c8693` | 1 | 256 | 12 | 25,827 | 10,479 | 5,743 | 10, 21, 22, 24. It also named 8, and 24 again, by [two mistakes of the recorder's](#two-mistakes-of-the-recorder) |
| `75fe4ac` | 2 | 240 | 38 | 28,238 | 8,498 | 4,214 | 10, 21, 22, 24 |
| `5e7ebb0` | 3 | 510 | 50 | 65,556 | 38,688 | 5,689 | 10, 21, 22, 24, 35; and 30 and 33 by [a new bug](#prepared-by-an-old-schema). One run had no faults |
| `5e7ebb0`, by the recorder as it was at `22a265a` | 1 | 170 | 24 | 26,782 | 12,810 | | none |
| `d60dde2` | 2 | 340 | 59 | 53,384 | 30,329 | 6,347 | 10, 21, 35, 36. The scenes, which break 22 and 24, were left out |
| `7e533e2` | 9 | 1,760 | 219 | 188,766 | 86,721 | 29,937 | 10, 21, 22, 24, 35, 40. One run had no faults |
| `7e533e2`, by the recorder as it was at `22a265a` | 1 | 170 | 28 | 27,027 | 11,774 | | none |
| `32dcc72` | 6 | 900 | 102 | 137,215 | 70,740 | 23,476 | 10, 21, 22, 24, 35, 40. It also named 28, and 24 again, by [two false alarms](#two-false-alarms-about-drains). One run had no faults |
| `32dcc72`, by the recorder as it was at `22a265a` | 1 | 120 | 17 | 17,791 | 7,465 | | none |
| `d84d0fd` | 7 | 1,050 | 131 | 141,957 | 72,019 | 20,279 | 10, 21, 22, 24, 35, 36, 40, all by known issues. One run had no faults |
| `d84d0fd`, by the recorder as it was at `22a265a` | 1 | 120 | 19 | 21,512 | 8,534 | | none |
| `bcf8c43` | 6 | 900 | 100 | 112,083 | 61,337 | 21,797 | 10, 21, 22, 24 and 40, as at `d84d0fd`. Six `40001`s of 35 were excused by faults. One run had no faults |

**Lost data.** The run on `c40c00d` lost nothing, but scripts that were aimed at its fix for renames found two lost writes: [`SET c = DEFAULT`](bugs/new-set-to-default-lost-across-a-rename.md), which `70fb406` mended, and
[a default that missed the copy of its column](bugs/new-default-lost-with-its-column.md). On `70fb406` the audit lost such values by the dozen, also ones that the client gave, and a pipeline deleted rows that it had not read (51).
On `857fb81` a value was still lost if its writer's worker was silent or marked down, and a script showed the same on `69a2904`. On `4522112` neither the script nor the audit lost any.
Nor did the audit on `dba0986` or `8a9f623`. But scripts on both found that a paused writer's default was [still lost](bugs/new-copy-forgotten-with-its-scaffolding.md) if its column was copied to a new table, and what marked that as a copy was dropped before it committed.
No run from `de790c2` on has lost or doubled any other write, or given a read that matches no prefix or is stale.

What the runs on `d84d0fd` (seeds 901 to 906, and 909) broke, none with a loss. Together they met every kind of fault.

- **10.** Twelve times, a block read a view, said nothing for longer than its replacement waits, and then wrote. Its row came after a read that had found none.
- **21.** 70 pipelines that had been sent rows by a Flush lost to a rival, and got `57P03` in a healthy cluster.
- **22.** If a worker fails together with the voters, no bound is served.
- **24.** With one voter of three away, the crash of another stops the cluster.
- **35.** Two blocks that had read `pg_catalog`, and were silent for the 2 s that a rename waits, got `40001` with no fault. Two writers whose worker was cut off during a change failed too, one with `42703`.
- **36.** A `COMMIT` waited for a unique index that then failed. The leader was killed meanwhile, and it got `40001`.
- **40.** A worker of 128 MiB reached 134 as it refused a `COPY` of one row of 18 MiB.

The checker excuses such errors during a fault. So 36, and the second case of 35, were found by reading the record.

Earlier runs broke these promises in other ways too. Still open: a writer (35) or a waiting `COMMIT` (36) also fails if its worker is paused, and a writer if it is marked down for a stall. Since fixed, and not seen on `d84d0fd`:

- Up to `7e533e2`, [gaps in the heap](bugs/new-gaps-in-the-heap-pass-memory.md) took workers of 128 MiB to as much as 148 (40), or had them refuse statements (21, 30, 34).
  `32dcc72` had neither the new allocator nor the [count of running statements](bugs/new-crowd-of-statements-passes-memory.md) yet.
- On `5e7ebb0`, a statement was [prepared by an old schema](#prepared-by-an-old-schema) (30, 33).
- On `7e533e2`, [a read that a rebuild had stopped](bugs/new-stopped-read-strands-its-block.md) cost its block a `40001` (35), and [drained workers held up changes of the schema](bugs/new-drained-workers-hold-up-an-epoch.md) (24).
- On `32dcc72`, a block that had lost to a rival [was told of a change of the schema](bugs/new-conflict-blamed-on-a-migration.md) (35).

Of the 173 scripts for the 135 bugs of `22a265a` and before, 172 found theirs gone on `5e7ebb0`. That of 4.11 could not tell, since the machine was too busy for its load.

The run of 128 MiB on `1d40c2a` also gave [`40001` to a short block with no rival](bugs/new-idle-tables-keep-the-history.md). A script that aims at that failed 111 blocks of 800 before the fix, and still 1 of 677 after it, on `3aa6fc4`.

`faults run` found no violation on `d84d0fd` (47 faults, 528,153 reads) or `32dcc72` (42 faults, 530,737 reads), both with `--half-alive`, or on `7e533e2` (two runs, 102 faults, 749,461 reads), but the machine was too busy for any time to count as [calm](../tests/README.md#faults). Nor did it on `d60dde2`, `b05d1e5`, `1d40c2a`, `2834210`, `5e7b904` or `70fb406`.

These runs are short, no one of them meets every kind of fault, and the commits after `bcf8c43` are not in the table. On `d84d0fd`, workers of 128 MiB ran for only 150 s, in which gaps in the heap might not show. On `22a265a` the audit did not meet three bugs that it aims at: a staged `COPY` that commits and gets `57P03` (of 2.1), damage to every worker (1.8), and a leader whose clock is far ahead (2.10).
It has no large catalogs, crowds of statements or slow lookups of names, and it measures no latency.

### Prepared by an old schema

On `5e7ebb0` a worker came back from a power loss, behind the log. A connection that was opened 7 s after a column had been widened prepared a read there, and got `0A000` when it ran it.
A statement was prepared by the catalog that its worker had, with no proof that this was fresh, and kept the types that it got then.

A script showed that this can also store a wrong value, on `b05d1e5` too. A `real` column became `double precision` while a worker was cut off. An `INSERT` that was prepared there 3 s later, and run once the worker
was back, stored 1234567.891 as 1234567.875. That is [since fixed](bugs/new-prepared-by-a-stale-schema.md): the script passes on `d84e737`, and no run from `7e533e2` on has met it.

### Two mistakes of the recorder

On `b5c8693` a worker's disk stayed full, and the run gave up waiting for health. The power had been cut just after the file that filled the disk was removed. That removal was not synced, so most likely the file
came back, as it does with no Weir running. It is synced now.

A run that gives up kills its clients, and a write that is in flight is then missing from the record. Here that was a staged `COPY` which had committed, so the reads that showed its rows matched no prefix.
With that write entered as in doubt, every read is right. The recorder still does this, but only in a run that has already failed.

### Two false alarms about drains

On `32dcc72` a run gave up waiting for a drain (28). An empty worker had been started at the address of a drained one before that had left the list, so it was still drained, and the next drain was
rightly refused: two workers would have been left. The recorder now stops such a worker, requires that it leave, and then that it join afresh.

The same run said that the schema could not be changed after drained workers were stopped (24). The recorder sent `ALTER TABLE ...; SELECT 1` and looked for rows in the first result, so it saw a failure in any cluster.
It reads the last result now, and the scene fails on `7e533e2` and passes on `32dcc72`. The same mistake had kept `newcomer` and `returner` from ever asking for the edition of a view (33), so earlier runs of those say nothing of it.

## Where the documents promised less

These are their words at `22a265a`. Each is a bug until it is fixed, or shown to be harmless or impossible to fix.

| | Of | What the documents admitted | Where | In the audit |
|---|---|---|---|---|
| a | 3 | After `weir force-recovery` on an old or empty disk, acknowledged writes may be lost. (An operator must ask for it) | operations | Only later writes are checked, since an operator asks for the loss |
| b | 7 | A lone voter loses acknowledged writes unawares if its file is cut short or its last sector is destroyed | operations | Held while the workers run. Not with all nodes down |
| c | 10 | After `SET DEFAULT` has returned, a row can still appear with the old default. Histories that no serial order explains are left "once in a few thousand" | migrations, promises | The old default held, for a writer that is cut off too. A view's old query is **broken**, as 10 |
| d | 13 | A row leaves a stored window late, for `strict` reads too. While the voters cannot write, reads go on by a clock that stands still | sql | Held |
| e | 15 | A worker that is cut off during `setval` goes on with its old block | sql | Held |
| f | 16 | An index's directions are accepted and not kept. A failing expression may fail where PostgreSQL answers | sql | Not played |
| g | 17 | With a view of `min` or `max`, two blocks that only update one row conflict. A batch that conflicts can get `57P03` in a healthy cluster | sql | The batch is **broken**, as 21. Two such blocks count as rivals |
| h | 18 | A worker that is cut off goes by the cluster's bound as it last knew it, so lowering the bound does not reach it | promises | Held |
| i | 21 | A read that others crowd out of memory gets `57P03`. With few cores "a healthy cluster refuses reads" | sql, promises | Held at this load; an overload counts as a fault |
| j | 22 | With the voters away, one worker that is down, restarted or cut off makes all others refuse, whatever their bound | promises | **Broken** only for a worker that fails with the voters |
| k | 24 | With one voter away, restarting another stops a cluster of three; two stop one of five, although a majority runs. On 200 workers an overload outlasted its cause | operations, promises | **Broken** by a crash among three voters. Not five, or 200 workers |
| l | 27 | A broken link between two workers that are not neighbours in the ring is not noticed | operations | Service beside a broken link held. Whether it is noticed is not checked |
| m | 33 | Members that are cut off can miss a migration run through a worker that has just joined. An open transaction keeps the old schema | promises, migrations | Held, as far as 33 was checked. A block that began earlier keeps to one schema, as 53 has it: unlike in PostgreSQL, a name that is newer than its snapshot gets `42P01` or `42703` |
| n | 35 | A writer gets `40001` from a migration: if its transaction has any DDL; if the migration read rows; after 256 of those; if it read a stored table that is then dropped; after `TRUNCATE` or a large load. A `COPY` can get `22P04`. README's promise 4 leaves out writes altogether | migrations, README | As 35. Held with DDL, for 300 migrations that read rows, and for a dropped stored table. A large load counts as a rival |
| o | 37 | A change in a transaction that read or wrote rows is undone if its worker dies before the commit | migrations | Held for a lone change that waits. Not one in a transaction |
| p | 38 | "Most goals for latency were missed" under a backfill: reads' p99 went from 33 ms to 7.5 s | migrations | Only the limits of 34 and 38 |
| q | 40 | A node can pass `--memory`: a voter counts nothing, and pages, answers and statements go uncounted. "Leave the machine a tenth to spare" | security | **Broken** on small workers, as 40 |
| r | 42 | "A storm holds other views up." Nothing bounds how many workers turn to the voters | migrations, scale | Held for other workers. Not other views on the same one |
| s | 45 | A `CHECK` that reads the clock can make a backup unrestorable. A backup must end within an hour. A release that changes the encoding refuses it | operations | The `CHECK` held, and so did a backup of `b05d1e5`. Not the hour |
| t | 47 | On a worker that is cut off, an open transaction outlives a `REVOKE` | security | Held |
| u | 50 | Connections to the node port and the HTTP port are not capped, and failed logins are not slowed | security | Held for 800 connections. Not failed logins |

## Results

**The runs below and the timings of faults are from before the serving of views was rebuilt,** after `3a4b18c`. They speak for the log, the store
and the sessions. What has been run [since](#since-the-rebuild) is much shorter.

All on one busy machine. Writes include transactions. No run lost a write or gave a wrong or stale answer. These are the latest.
"Before" a commit means with its changes, but before it was rebased. All but `ca97269` have the races.

| Commit | Cluster | Seconds | Faults | Reads | Writes | Result |
|---|---|---|---|---|---|---|
| `6acce2e` | 5 voters, 10 workers, all 28 further queries | 1,519 | 154 | 762,411 | 94,455 | no violation |
| `c13d566` | 3 voters, 5 workers of 2 threads | 1,841 | 248 | 1,541,835 | 244,139 | no violation |
| `b94db58` | 5 voters, 10 workers | **3,629** | **433** | 2,025,325 | 351,741 | no violation |
| `ca97269` | 3 voters, 5 workers | 623 | 67 | 451,317 | 72,214 | no violation |
| before `5014dc0` | 3 voters, 5 workers of 2 threads | 626 | 58 | 322,633 | 48,159 | no violation |
| before `af22787` | 5 voters, 10 workers | 646 | 56 | 341,541 | 44,680 | no violation |
| `af22787` | 3 voters, 5 workers | 630 | 65 | 317,739 | 53,407 | no violation |
| `af22787` | 3 voters, 5 workers of 2 threads | 623 | 75 | 308,369 | 45,423 | no violation |
| before `41b3681` | 5 voters, 10 workers | 637 | 59 | 305,189 | 37,114 | no violation |

Of the earlier runs, the longest and every one that failed. Each failure was an error that the contract does not allow, and is
[mended](#what-was-found). Eighteen more, of 90 to 1,800 s, had no violation.

| Commit | Cluster | Seconds | Faults | Reads | Writes | Result |
|---|---|---|---|---|---|---|
| `76807bd` | 5 voters, 10 workers, before the further queries | 3,600 | 600 | 2,222,286 | 477,653 | no violation |
| `1a73c7d` | 5 voters, 10 workers, all 28 further queries | 489 | 73 | 143,938 | 22,787 | `54000` from a whole view |
| `1a73c7d` | 3 voters, 5 workers of 2 threads | 859 | 129 | 477,815 | 77,437 | `53200` for a small query |
| `83a3793` | the same, and the same seed | 820 | 135 | 541,703 | 85,773 | `40001` outside a transaction; `53200` for a write |
| `1b49c39` | 3 voters, 5 workers | 581 | 109 | 530,864 | 77,258 | `40001` outside a transaction |
| `d55d1e9`, without the fixes | 3 voters, 5 workers of 2 threads; seed 1798779857 | 756 | 129 | 670,321 | 100,485 | `53200` for small queries |

**On separate machines** there have been two runs, and neither showed a violation.

| Commit | Machines | Seconds | Reads; writes | Faults |
|---|---|---|---|---|
| `47da5bb` | 11: five voters, five workers, the clients | 330 | 233,365; 47,732 | real power loss (a worker, all voters, everything), two-way and one-way partitions, slow disks, clocks six minutes apart, a worker's and then a voter's machine destroyed and replaced |
| `c13d566` | 3, each with a voter and two workers | 300 | 312,692; 40,203 | real power loss (one machine, and two at once), the same partitions, a slow disk and skew, packet loss, one machine back with all its disks empty |

**The simulator** passed seeds 0 to 10,001 at `6acce2e`, with full convergence after each: `make simulate SEEDS=0..10002`, about 42 core-hours.
Sweeps of about 3,800 seeds just before had failed 14 times, for [three causes](#what-was-found) and one mistake of the simulator's own.

## Since the rebuild

| Check | Commit | Size | Result |
|---|---|---|---|
| `faults run --recipes 30`, with partitions | `a6d1788` | 188 s, 35 faults, 374,223 reads | no violation |
| The same on an 8-core VM, with none | `54b8614` | 461 s, 81 faults, 793,998 reads | no violation |
| `faults run --workers 200 --seconds 60 --rate 1 --ballast 1` | `a6d1788` | 12 faults, 823,117 reads | no violation |
| The simulator | `54b8614` | 317 seeds from 1000 on | none failed |
| The simulator | `b5c8693` | `SEEDS=80000..81000` | 998 passed. 80074 is [since fixed](bugs/new-small-read-shed-after-its-first-rows.md), and 80826 is [in the journal](bugs/new-slow-repair-outlasts-the-simulator.md) |
| The simulator | `c343f24` | `SEEDS=81000..81200` | none failed |
| The simulator | `d60dde2` | `SEEDS=100000..101000` | 998 passed. 100398 is [since fixed](bugs/new-drained-workers-hold-up-an-epoch.md), and 100903 is [open](bugs/new-last-reading-outlasts-the-simulator.md) |
| The simulator | `7e533e2` | `SEEDS=120000..121000` | none failed |
| The simulator | `01dc8b2` | `SEEDS=130000..131000` | 999 passed. 130997 is [open](bugs/new-outage-fails-an-uncontended-writer.md) |
| With each of the [six ways of keeping a key](../tests/README.md) forced in turn: the simulator; random views; `faults run`, with no partitions | `935376b` | for each way: 24 seeds; 3,000 views; 100 s | none failed |
| Random histories against PostgreSQL | | [see below](#what-long-runs-of-histories-found) | |

A first run of that seed on the VM ended when a worker could not bind its port: the machine gave outgoing connections ports from the same range. It was repeated with the
ranges apart.

Three independent readings of the new code found five wrong answers, all mended: three in [building and redoing stored tables](stored-tables.md#building),
and two where values that are equal but behave differently, as `'1 mon'` and `'30 days'` do, were taken for one. They also found that a stored table could fail a
write by its size, and `make faults` that a client could stop a worker by leaving at the wrong moment. Both are mended too.

## Earlier audits

These all missed the bugs that were found at `22a265a`, so their "no violation" says little.

An independent audit checked the promises with a recorder and a checker of its own, which share no code with Weir and are not in this repository.
It recorded what clients sent and got back on three voters and four workers, on one busy machine. Nodes were killed, paused, cut off, and restarted
on old and empty disks, while views were added and replaced and tables were altered, copied into and truncated.

SQLite replayed the writes, and each read of 23 kinds of view had to equal it at a prefix that the staleness bound and the connection's consistency allow.
Transactions on lists had to show no cycle of dependencies. The checker caught each of 21 kinds of damage done to a record. On `f1d689d` it
also finds a real bug, since mended: the reads of one pipelined batch saw different prefixes.

| Commit | Seconds | Faults | Reads answered | Writes acknowledged | Schema changes | Result |
|---|---|---|---|---|---|---|
| `8867367`, with no links cut | 483 | 89 | 271,092 | 66,900 | 850 | no violation |
| `7f8453d`, two runs | 1,159 | 174 | 651,481 | 154,489 | 1,850 | no violation |
| `431b30c`, two runs | 488 | 75 | 307,627 | 71,317 | 2,568 | `0A000` for 155 `COPY`s |
| `d4f8350` | 365 | 55 | 215,569 | 50,608 | 1,772 | no violation |
| `32bb53e` | 276 | 44 | 162,752 | 38,461 | 1,488 | no violation |
| `54b8614`, after the rebuild | 423 | 63 | 266,625 | 60,531 | 2,107 | no violation |
| `a6d1788`, likewise | 256 | 32 | 152,676 | 34,397 | 1,219 | no violation |

None of these runs lost or doubled a write, or gave a wrong or stale answer. The one violation was that a migration failed a `COPY` that was still
receiving its rows. Only the runs from `431b30c` on held a write open across a change on purpose, and `33822b9` mended it.

That audit did not cover power loss, foreign keys, sequences, windows of time, or tables of more than a few thousand rows. Once faults had begun, it accepted any `57P03`,
and any `40001` in a block.

**Two more audits** followed, each with a new recorder and checker. Both covered windows of time. The last also covered foreign keys, sequences and `--memory`, with 33 kinds of view, and
each of its runs ends by damaging its own record in 23 ways. It did not cover five voters, full disks, DDL inside transactions, or views over more than a few hundred rows.

| Commit | Seconds | Faults | Reads; writes; schema changes | Result |
|---|---|---|---|---|
| `428e8a8`, three runs | 1,335 | 193 | 973,112 in all | 9 reads went by the time from before an outage, and a build was starved for 108 s |
| `3555177`, four runs | 1,150 | 300 | 750,485; 229,555; 6,414 | three defects, below |
| `935376b`, on three VMs | 330 | 9 | 229,523; 66,319; 2,469 | no violation. One kind of damage, a window that has stopped, went unnoticed |
| `9c029b8` | 480 | 131 | 322,266; 96,386; 2,780 | no violation |

The run on VMs had real power loss, of one machine and three times of all, two partitions, a slow disk, and one machine that came back with empty disks. No run lost or doubled a write,
or broke a constraint or serializability. All that they found is mended:

- A read that counted as fresh could have a `now()` of some seconds before, just after an outage. The first fix covered only a new leader.
- Each change of the schema kept a whole catalog in memory, uncounted, which took workers of 768 MiB to 1,717.
- A view with `lag` depended on every column of its table, so `DROP COLUMN` was refused, or with `CASCADE` dropped the view.

## What reading the code found

The runs above missed a good deal. A close reading of the code at `f1d689d` found **23 defects**, each reproduced against the binary. Among them:

- An index was emptied by `CREATE INDEX` or `DROP INDEX` after a large `COPY`, so tables and views answered with no rows.
- A unique index that was still being built made `ON CONFLICT DO NOTHING` drop a row.
- Write skew was possible between two batches, and through a `LIMIT` on a view.
- Errors showed rows that a view hides, and a slow `LIKE` could stall a worker for good.

Over half involved a change of the schema. Two later, independent reviews found **9 and 6 more**.
Those 38 were fixed in the commits from `f1d689d` to `3a4b18c`. The [test of histories](../tests/README.md) was written to look for their like. Each review found
something, and a later one, of `22a265a`, found [over a hundred more](bugs).

**The rebuilt layer** has had eight more such reviews. They found about 35 defects, which are fixed, and none came back empty. The worst:

- Five ways in which an error could show a row that a view hides, or tell whether it exists. One printed the hidden value. A view that is joined to anything which can fail is now [planned on its own](../crates/plan/src/barrier.rs).
- Statements that stopped a worker: some in the planner, whose panics now fail only their statement, and two where an expression ran out of fuel at an unexpected point.
- A `min` of long values made a small delete too large for the log.

### What long runs of histories found

They found orders that no serial one explains. Two transactions with DDL could each change what the other had used, and a writer could keep an old name
past a migration that had read its rows. Both now get `40001`. What serializability means beside a migration is [stated exactly](../docs/migrations.md#migrations-and-transactions):
statements are bound to the schema of their snapshot, and the bound statements are serializable.

The latest runs, on one busy machine, still found something in every thousand or so:

| Commit | Histories | Failures |
|---|--:|---|
| `06c9d9f` | 1,213 | [A queued load kept the old names](bugs/new-queued-load-kept-old-names.md), since fixed |
| `0446a37` | over 1,200 | Two of [a portal that was said to be open](bugs/new-open-portal-lost-its-column.md), and [a needless `40001`](bugs/new-parsed-statement-strands-a-rival.md), all since fixed |
| `5e7ebb0` | over 1,200 | Seed 920205, where Weir's result broke no constraint. PostgreSQL refuses that `DELETE` of two rows, since it checks a foreign key of one before the cascade of the other, in the order of its heap |
| `7e533e2` | over 2,800 | [An error for the wrong statement](bugs/new-missing-view-blamed-on-a-read.md), since fixed; and a queued load's `40001`, which is [open](bugs/4.6-migration-fails-a-valid-write.md) |
| `32dcc72` | 3,899 | [`40001` for `42P01`](bugs/new-write-by-a-name-that-had-gone.md), since fixed. Another load's `40001` and [one's `22P04`](bugs/new-queued-load-meets-a-narrower-column.md), both open. Seed 941399, which looks like 920205 |
| `01dc8b2` | the first 2,000 | [A needless `40001`](bugs/new-error-strands-a-rivals-writer.md), since fixed. Seed 950461: a block's new `CHECK` fails at its `COMMIT`, on rows that a rival with a rename has written meanwhile. PostgreSQL fails it too in that order, but earlier, with `42703`. Seed 951021: [a write got `42703`](bugs/new-write-by-a-name-that-had-gone.md) for a column that its block had read by its old name, for which the test has no rule; it was due `23503` otherwise |

So no whole hour has been clean on this code. None of these last failures lost a write or gave wrong rows. [The journal](testing-histories.md#the-last-long-runs) has the earlier runs.

## What is open

Promises are broken today: [the list](#each-promise) says which, and the [README](../README.md) has each bug that is open. The full hour was at `b94db58`, before shedding at the gateway and the last changes to writes and memory, which have
had the two shorter runs above it. No machine has been destroyed and replaced since `47da5bb`, only emptied. On 200 workers with 300 views an overload
[outlasted its cause](the-first-design-at-scale.md#measured-on-separate-machines), though no answer was wrong.

## How long faults hold clients up

`make bench-faults` on a 32-core machine: 8 workers of two threads on 20 cores, offered 70% of each run's own peak. Every run is listed, and
there are only one or two of each. No answer was wrong or stale, and no client of a healthy node had an error. An arrow leads from the five
calm seconds before the fault. [The journal](what-a-fault-costs.md) has the figures from before, and the causes.

| Fault | Goal | Earlier: 150,000 to 196,000 reads/s | At `485c8a4`: 251,000 to 263,000 | Met |
|---|---|---|---|---|
| the busiest worker killed | read p99 within twice normal in 5 s | 1.5 s | 0.1 s | yes |
| the busiest worker paused | the same | 0.1 s | 0.1 s | yes |
| the leader killed | writes pause at most 1 s | | 522 ms | yes |
| | no write applied twice, no read refused | | none of 12,648; none | yes |
| a worker with 1.1 GB destroyed | three replicas within 60 s of giving it up | 9.8 s | 12.2 s | yes |
| | write p99 within twice normal meanwhile | 15.4 → 27.3 ms | 16.3 → 28.7 ms | yes, barely |
| a worker ten times slower | the others' read p99 within twice normal | 3.6 → 4.2 ms | 10.4 → **2,294** ms\* | **not always** |
| every node restarted in turn | no error on a node that is up | none; read p99 5.9 → 46 ms | none, but overloaded throughout\* | yes |

With 300 views:

| Fault | Earlier: 46,000 reads/s | At `485c8a4`: 109,000 |
|---|---|---|
| the busiest worker killed | back in 3.5 s; read p99 24.8 → 53.8 ms | back in 0.0 s; 14.9 → 9.2 ms |
| a worker ten times slower | read p99 11.0 → 10.0 ms | 5.9 → 10.8 ms |

\* During this run the machine's cores waited 470 s in all for its host, against 16 s at most in the others. The restarts came next, and found
read p99 at 7.4 s before they began; 4.3 million requests were never answered in time. The host is the likely cause, but a collapse of Weir's
own has not been ruled out.

Two later runs, at `c13d566` on 16 cores and 192,000 to 201,000 reads/s, did not collapse. A slow worker took the others' read p99 from 6.4 to
7.5 ms in one, and left it at 5.1 in the other. A kill was over in 0.1 s, and the leader's paused writes for 571 ms. Restarting every node took
67 s and caused no error, but read p99 went from 5.9 to 217 ms.

A slow worker has been measured only with eight workers, where none relays the stream to another. Nothing moves a slow relay down the tree.

## What was found

Feeds, mergers and copies of whole views belong to the [earlier design](figures-of-the-first-release.md#the-earlier-design), and are gone.

| Finding | Cause | Now |
|---|---|---|
| After every node was killed, a lone write failed with `72000`, which is no code that clients are told to retry. | A restarted worker ran it at a position that the other replicas had forgotten. Only transactions translated the error. | `57P03`. `crates/weir/tests/recovery.rs` |
| With all voters down, a worker refused reads for as long as the outage lasted, whatever their bound. | Each worker's stream had stopped at a position of its own, and this one could never reach that of the answers it was given. | Workers fetch from each other while the log is out of reach. `workers_come_to_one_position_without_the_voters` |
| Just after a restart, a copy of a view with a window of time held rows that had long left it. | The store kept its position but not the log's clock there, so the stream began at time zero. | Both are kept. `a_restarted_stream_knows_the_time_at_its_position` |
| A whole view of a cross join answered `54000` for good. | The limit on rows made in one step counted the pairs tried, so a view that had grown pair by pair could not be rebuilt. | Kept rows are counted, and a view that still makes too many is computed on each read. |
| A small query, and an `UPDATE` of 200 rows, got `53200` on a crowded worker of 256 MiB. | Near `--memory`, other kinds of work could leave statements nothing. | Statements have an assured part, and [take turns](taking-turns-at-memory.md). `crates/weir/tests/sessions/crowding.rs` |
| A lone statement on the tickets got `40001`. | Most likely the same: with no memory free, a `COPY` of three rows was staged as a load, which can conflict. | A small `COPY` is an ordinary write, and only a block is ever told `40001`. The same tests |
| In the simulator, a merger retracted a row that it never had. | A feed seemed to have no more lines when the next had cancelled out. | A page never ends before its first item. Seed 20300 at `9ff5a55` |
| In the simulator, a `COPY` of three rows got `53200` (seed 20310 at `485c8a4`). | Most likely that it was staged, and a load's memory was charged to no session, so it took no turn. A test gave the same error that way. | It waits like any write. `a_staged_copy_waits_for_its_memory` |
| **A wrong answer,** found by reading: a worker that came back served a view that had been replaced, after that statement had returned. | Nobody waits for a worker that is down or no member, which was to know that it is. But its proofs can come before its entries. | A proof counts only once its entries have come, and only on a member that is up. The scene `change-while-returning` |
| **Write skew,** found by reading: a transaction with a staged `COPY` committed, though a cursor that it fetched from afterwards had missed a write. | Its reads were listed once, before the rows. | They are listed again at the commit. `what_a_cursor_reads_after_a_load_must_not_have_changed_either` |
| In the simulator, an index on 1,200 rows was not built in 90 s (seed 3, before `41b3681`). | A worker with a pass of its own to make waited, in every shard, for those that were not pulling. | It waits once, since `d0f84fb`. |
| The same, in seed 3442 and others. | Convoys that nobody was waiting on kept their pages for workers that would never come, and so took all the room. | Every convoy leaves its stragglers, since `161146f`. |
| In the simulator, an `UPDATE` of 200 rows got `53200` (seed 6907). | Other kinds of work had filled the pool, and it gave them only a quarter of a second. | It waits up to 16 s. `a_statement_outwaits_other_work_that_fills_the_pool_but_not_for_ever` |
| In the simulator, a shard was lost (seed 6530). | The simulator's mistake: judging by a new worker's empty placement, it took the disks of all three replicas. A staged load is not in the log, so nothing could bring it back. `weir status` said so. | It keeps to one replica of each shard, as it was meant to. The change was checked independently. |
| A restarted worker sometimes never noticed that its store was corrupt. | Its reads went to its peers, and nothing else looked. | A scrub reads the whole store. `a_rotten_store_is_dropped_and_rebuilt` |

## After views were rebuilt

An independent audit ran these on a saturated machine, with nodes of 512 MiB and two threads. **No write was lost or doubled, and no recorded read was wrong or stale.**

| Commit | Seed | Flags | Faults | Reads | Writes | Trials | Promises broken |
|---|---|---|--:|--:|--:|--:|---|
| just before `4f3f103` | 1101 | no scenes or backups | 14 | 8,609 | 5,540 | 1,709 | 30. Also 13 and 17, by two mistakes of the checker |
| the same | 1102 | `--churned` | 20 | 17,507 | 11,397 | 4,081 | 22, 24, 30, 37, 43 |
| `dfca208` | 1103 | `--view-memory 64KiB`, no scenes | 21 | 26,706 | 19,320 | 4,717 | 30 |
| `dfca208` | 1104 | five voters; no scenes or staged loads of posts, and few migrations | 23 | 15,015 | 9,568 | 2,564 | 30 |
| `13bd53c` | 1105 | no faults, scenes or backups | 0 | 6,685 | 4,724 | 1,042 | 30 |
| `db1ae3d` | 1106 | with scenes | 7 | 2,507 | 3,528 | 1,293 | 22, 24, 30, 34, 40 |
| `7d7a214` | 1107 | no scenes | 21 | 2,087 | 2,870 | 1,024 | 30 |
| `dfca208` | 1108 | no faults, scenes or backups | 0 | 5,215 | 4,002 | 1,012 | 30 |
| `7d7a214` | 1108 | the same | 0 | 578 | 858 | 365 | 21, 30, 34 |

| Promise | What was seen | State |
|---|---|---|
| 13 | **A wrong answer,** found by reading: a cached answer over a window of time outlived its rows while nobody wrote | Fixed by `5810d48` |
| 43 | A query of both a view and a system table stopped its worker | Fixed by `6e5e09c` |
| 34, 21, 24, 30, 40 | Beside a window of time over a join, heavy keys took tens of seconds, and reads got `53200` or `57P03` | [Fixed](windows-over-joins.md). Seed 1108 now makes 8,332 reads, and none is refused |
| 30 | A session whose role was dropped gets `42P01`, where PostgreSQL gives `42501` | Fixed |
| 30 | A block of DDL got `40P01` beside a staged `COPY` and another change of the same table. PostgreSQL would queue them | Open |
| 37 | With a voter's `fsync` at 300 ms and a dozen clients sending DDL, a small migration took over 30 s. All ended | Open |
| 22, 24 | A worker that fails with the voters; a voter's crash while another is away | Known issues |

[Another file](auditing-partial-state.md) has what else was tried.

## After subscriptions and watches

An independent audit ran these on a saturated machine, with nodes of 512 MiB, and `--without scenes lasting`. **No write was lost or doubled, and no recorded read or notification was wrong or stale.**

| Commit | Seed | Workers | Flags | Faults | Reads | Writes | Trials | Promises broken |
|---|---|--:|---|--:|--:|--:|--:|---|
| `7df1091` | 1201 | 7 | `--view-memory 2MiB`; no watches or subscription | 35 | 28,474 | 11,674 | 9,065 | 30, by a bug since fixed and by a mistake of the checker |
| just before `b7b5082` | 1202 | 5 | `--keeping forwarded`; no subscription | 23 | 18,429 | 7,668 | 2,702 | 35. Also 30 and 77, by limits of watches that were not yet stated |
| `4611fe4` | 1203 | 5 | `--keeping learning` | 33 | 23,828 | 9,297 | 4,237 | 24, 30, 35, 45 |
| just before `0bf05bc` | 1204 | 6 to 18 | `--first outgrow`; no subscription | 16 | 13,577 | 6,234 | 2,301 | none |
| `b41087c` | 1205 | 7 | | 57 | 25,725 | 11,443 | 13,491 | 21, by a mistake of the checker |
| just after `a4fd7f9` | 1206 | 7 | `--keeping churned --threads 2` | 44 | 17,299 | 8,895 | 8,886 | none |
| `05deece` | 1207 | 6 to 18 | `--keeping forwarded --first outgrow` | 29 | 17,356 | 8,238 | 6,495 | 35 |

The simulator passed 141 fresh seeds of 141, of which 31 were at `05deece`. The fuzzer found no difference in over 1,300 views. It failed two of 88 histories, in both of which Weir was right, and left two undecided.

| Promise | What was seen, mostly by reading | State |
|---|---|---|
| 45 | **A backup could not be restored** if it had a function, or a row that had broken a disabled foreign key | Fixed by `94f1041` |
| 44 | No backup could be taken while a followed table was being written | Fixed by `0bf05bc` |
| 81 | **A followed table lacked rows** after an unlogged load, and kept old text after a change within a type | Fixed by `a1606c4` |
| 82, 77 | A cutover silently left out tables that Weir had not made. A watch's first answer lacked the upstream's last commits | Fixed by `a1606c4` |
| 16 | **Wrong answers:** a volatile function did not see its statement's rows, and one that ignored an aggregate lost the grouping | Fixed by `94f1041` |
| 24, 30 | A migration at the upstream stopped a table that was being copied | Fixed by `1ba62da` |
| 79 | **Wrong rows** after the upstream came back on an old disk | [Fixed](bugs/new-upstream-on-an-old-disk.md) |
| 35 | Three blocks that read and wrote got `40001` for a change of the schema | Probably [conflicts on rows with the wrong message](bugs/new-weak-locks-outlived-their-statements.md), which is fixed |
| 37 | In an earlier audit, with a voter's `fsync` at 300 ms and a dozen clients sending DDL, a small migration took over 30 s | Open; not seen again |

[Another file](auditing-subscriptions-and-watches.md) has what else was tried.

## Before release 0.2

An independent audit ran these on release builds, with nodes of 512 MiB and up to 10,000 rows. **In these runs no write was lost or doubled, and no recorded read or notification was wrong or stale.** Seeds 1414, 1416 and 1417 also followed PostgreSQL.

| Commit | Seed | Workers | Flags | Faults | Reads | Writes | Promises broken |
|---|---|--:|---|--:|--:|--:|---|
| `15fe83e` | 1414 | 7 | `--keeping forwarded --older` | 69 | 36,767 | 15,826 | 22 and 24, by [known issues](../docs/known-issues.md); 45, by the audit's own mistake |
| `15fe83e` | 1415 | 6 to 18 | `--first outgrow` | 17 | 23,119 | 9,982 | 30, by the audit's own mistake |
| `15fe83e` | 1416 | 6 | `--newer`, a rolling upgrade | 82 | 44,844 | 22,846 | none |
| `b223f6a` | 1417 | 7 | `--keeping churned --threads 2` | 36 | 16,614 | 8,961 | none |
| `b223f6a` | 1418 | 5 | `--newer --keeping forwarded` | 21 | 21,465 | 8,581 | none |

**Just before those, seed 1413 found a loss of data.** A session outlived its temporary table when its worker was given up on, and then wrote to the lasting table of that name. Such a session now ends.

## After workers got ids and copies of the log

These had the flags of [the later runs](#after-keys-in-place-and-reads-of-the-past). None lost a write or gave a wrong answer.

| Commit | Seed | Workers; voters | Faults | Promises broken |
|---|---|--:|--:|---|
| `70daf4b6` | 2101 | 5; 3 | 21 | 67, by [an advisory lock beside DDL](bugs/new-advisory-lock-beside-a-change-of-schema.md); 30, by one migration's `40P01`, which is unexplained |
| 0.3 | 2102 | 5; 3 | 0 | none |
| `70daf4b6` | 2103 | 3; 5 | 23 | none |
| 0.3, upgraded to `70daf4b6` | 2104 | 5; 3 | 26 | 21: a backup that was taken during the upgrade had a format that 0.3 refused. `8a8381b4` fixed that |
| `cc318bd1` | 2105 | 6; 5 | 15 | 21, by one `57P03`. The machine was overloaded, which is the likely cause |
| 0.3, upgraded to `6df9fee2` | 2106 | 5; 3 | 29 | none |
| `6df9fee2` | 2107 | 3; 3 | 29 | none |
| `723a4028` | 2108 | 6; 3 | 8 | none |

The same tester stopped, moved and emptied nodes at random under a ledger of acknowledged writes. At `70daf4b6`, 66 of 72 runs passed; at `6df9fee2`, 13 of 13; at `723a4028`, 5 of 5.
Those runs and scripted ones found four faults, all since fixed: two folders could get one id, workers that moved just after the raise to format 4 exited, upgraded workers kept no copy of the log before that raise, and blank voters waited for a drained worker.
Where every node had crashed and most voters' folders were gone or old, at most 0.08 s of writes were lost in format 4. [What is left](bugs/new-moved-and-copied-folders-have-gaps.md) loses nothing.

## After segments, far keys and receipts

Besides the runs below, seed 3103 upgraded 0.3 to `e885b022`. It broke 67 at a worker that ran 0.3, and 21 by the audit's own mistake: its client took backups with 0.3's command after the raise.

A random test of partitions under a raised bound found one fault. A `CREATE OR REPLACE VIEW` that had got `40003` stayed pending while most workers were away, and was published over a later one that had completed.
That happened in 3 of about 20 heals at `e885b022`, and in none of 21 after `25a1b05e`.

By `make audit ARGS="--rows 4000 --readers 3 --pause 0.03"`, on a busy machine. Only seed 3102 had the scenes, and 3105 had no subscription. [An earlier audit](auditing-homes-and-direct-reads.md) has the trials before these.

| Commit | Seed | Workers; voters | Faults | Reads | Writes | Promises broken |
|---|---|--:|--:|--:|--:|---|
| `92639f80` | 3101 | 6; 3 | 57 | 10,587 | 5,543 | none |
| `e885b022`, `--keeping churned` | 3102 | 6; 3 | 47 | 7,187 | 5,698 | none |
| `eb437466`, `--keeping mirrored` | 3104 | 6; 3 | 75 | 15,643 | 8,394 | none |
| 0.3, upgraded to `eb437466` | 3105 | 6; 3 | 32 | 9,567 | 5,263 | 67, only at workers that still ran 0.3, which has [that bug](bugs/new-advisory-lock-beside-a-change-of-schema.md) |

## After keys in place and reads of the past

An independent audit recorded what clients sent and got back while nodes failed, moved to new addresses and swapped folders. It ran by `make audit ARGS="--rows 4000 --readers 3 --pause 0.03"`, with three voters. Seeds 4101, 4104, 4106 and 4107 had the scenes, and the two upgrades had no subscription.
**No write was lost or doubled, and no recorded read was wrong or stale.**

| Commit | Seed | Workers | Faults | Reads | Writes | Promises broken |
|---|---|--:|--:|--:|--:|---|
| `d77cd3a3` | 4101 | 6 | 33 | 5,610 | 3,064 | none |
| `60cab9a3`, `--keeping churned` | 4102 | 6 | 31 | 1,775 | 1,457 | none |
| 0.3, upgraded to `60cab9a3` | 4103 | 6 | 28 | 3,308 | 1,680 | none |
| `e898b802`, `--keeping mirrored` | 4104 | 7 | 28 | 3,196 | 1,788 | none |
| `5ec5c790`, `--keeping forwarded` | 4105 | 6 | 36 | 2,379 | 1,056 | none |
| `02ba45a6` | 4106 | 6 | 39 | 4,462 | 2,248 | none; the audit [wrongly reported 30](auditing-keys-in-place-and-the-past.md#what-it-found) |
| `30e47bb2` | 4107 | 6 | 38 | 9,364 | 5,046 | none |
| 0.3, upgraded to `30e47bb2` | 4108 | 6 | 35 | 11,699 | 6,196 | none |

A fault excuses any `57P03`, `40003` or `40001` until 5 s after the cluster is healthy. The audit has no large catalogs or crowds, no reads of the past and no backups to S3. Its runs are short, and earlier ones missed bugs that reading found.
[Another entry](auditing-keys-in-place-and-the-past.md) has its other trials and findings.

## Before release 0.4

An independent audit ran these on the release build of `357442f2`, on a busy machine, with `--readers 3 --pause 0.03` and 90 to 240 s of load. They are all of its runs on that build. All but 5104 had `--rows 4000`, and only 5101 had the scenes, the lasting faults and a subscription.
In 5101, 5102, 5104 and 5105, moved workers and swapped folders were among the first faults. **No write was lost or doubled, and no recorded read was wrong or stale.**

| Seed | Flags | Workers; voters | Faults | Reads (of the past) | Writes | Promises broken |
|---|---|--:|--:|--:|--:|---|
| 5101 | | 6; 3 | 62 | 17,605 (348) | 9,826 | none |
| 5102 | `--keeping churned` | 6; 3 | 18 | 4,850 (85) | 3,718 | none |
| 5103 | 0.3, upgraded among a kill and two power losses | 6; 3 | 36 | 12,773 (195) | 7,623 | 30 and 67, only at workers that ran 0.3 |
| 5104 | `--keeping mirrored`, 60,000 rows | 4; 3 | 12 | 5,930 (130) | 3,382 | none |
| 5105 | | 6; 5 | 28 | 11,314 (253) | 5,875 | none |
| 5106 | `--first outgrow`, no full disks or power loss | 6 to 18; 3 | 8 | 11,970 (325) | 5,886 | none |

Seed 5103 failed, and was not run again. Each of its violations was matched with the release that its worker ran at that time:

- **30,** 254 times: `42704` for `SET weir.as_of`. Release 0.3 has no such setting, and the audit asks every worker.
- **67,** 6 times: [0.3's advisory lock beside DDL](bugs/new-advisory-lock-beside-a-change-of-schema.md). That trial got `40001` in 16 of 518 requests at 0.3, and in none of 462 at 0.4.

Its format was raised only after the load's last fault, so it shows little of a cluster that has just been raised. It also shows a waste in the audit: `cut-off-changes` waited 30 s for each of its three trials of locks before it cut.

Scripts tried the release's last changes, which the audit reaches seldom or never:

| Tried | Against | Result |
|---|---|---|
| Ties of `min` and `max` in numerics, floats, `citext` and intervals, also of counts and sums, beside writes and 8 crashes | Python, at the same snapshot | 2,352 keys right |
| Heavy keys of five views, restored together after 8 crashes of all workers | SQLite | 960 keys right, with 996 restored |
| Each of three workers emptied in turn, with kills during its copy, under writes | A ledger | All 180,129 rows right, by both indexes |
| A secondary index's chunk of a staged `UPDATE`, damaged on every replica | The rows before the damage | Healed by itself |
| The manual's salvage, with 24 columns of many types, on three and four workers | Likewise | Every row came back, from the store or the checkpoint |
| The same, with the workers killed instead of stopped | Likewise | **The last 60 writes were missing, with no warning** |

The last is because a store is saved only now and then, and `weir salvage` reads no log. The manual now says to use SIGTERM, and to drop the foreign keys that would refuse the `TRUNCATE`.
Two things are left. `weir salvage` does not say how far its store has come. And while a table waits to be salvaged, `weir status` advises that an index is being filled and that no worker should be stopped.

### After its last changes

Another independent audit ran these on the release build of `798d2270`, with six workers, three voters, 180 to 190 s of load and `--rows 4000 --readers 3 --pause 0.03 --without scenes lasting subscriptions`.
They are all of its runs. **No write was lost or doubled, and no recorded read was wrong or stale.**

| Seed | Among the faults | Faults | Reads (of the past) | Writes | Promises broken |
|---|---|--:|--:|--:|---|
| 5201 | Moved workers, swapped folders, two emptied voters | 19 | 13,304 (227) | 7,907 | none |
| 5202 | 0.3, upgraded among kills, an emptied worker and a power loss | 34 | 9,157 (49) | 4,864 | 30 and 67, only at workers that ran 0.3 |
| 5203 | Moved workers, swapped folders, three emptied workers | 23 | 12,530 (179) | 6,790 | none |

Seed 5203 was added because 5201 emptied no worker. Seed 5202 failed, and was not run again. It broke 30 by `weir.as_of` 294 times, and 67 by the advisory lock twice, and each request was sent and answered while its worker ran 0.3.
That trial of locks got `40001` in 5 of 483 requests at 0.3, and in none of 380 at 0.4. The format was raised 32 s before the load ended, and three faults followed. Seed 5103's record was matched again, and is as described above.

The manual's salvage on three workers gave back all 14,970 rows, with the last 60 writes. With the workers killed, `weir salvage` refused all three stores, and the script then failed for want of rows.

Reading the last commits left two doubts:

- `Shards::save` ignores a flush that fails, and a store that takes over 1 s to catch up. The stop is then still marked as clean, so `weir salvage` could miss the last writes without a warning. This is untested: the machine refused the limit on file size that was to fail the flush.
- Since `5bb90027`, the test of a restarted worker's warming counts copied cells only with rows in files. With the default keeping it checks only the answers, which is less strict than it was.
