# Operating in detail

The manual says what an operator does. These are the internals and rare cases behind [operations.md](../docs/operations.md), [routing.md](../docs/routing.md) and [security.md](../docs/security.md), as of 0.4.0.
They were moved here because they made those pages too dense to use.

## Memory and threads

- About three sixteenths of `--memory` go to the storage engine. Caches stop a fifth short of the limit, or a tenth in a large worker.
- A worker keeps in memory the [segments](segments.md) that save it most lookups, even of shards that it does not store, and likewise counts and sums that group an index by its first column. It loads them within seconds of their first use, and drops them after minutes without one.
  They take up to three quarters of the caches' room when answers want the rest. A worker that starts loads those that a peer uses; after a restart of all, each loads those that it had.
- Each busy thread is pinned to a core that no other worker has. A voter has one thread, and asks Linux for short time slices. Background work, including heavy keys that no reader waits for, runs at `SCHED_IDLE`, which needs no privileges.
- A burst of misses, or a pool that waits for its answers, is not refused. Once misses have kept coming for 3 s and most have gone unanswered, the view computes only as many at once as it answers in a second.

## Metrics

| View | Columns |
|---|---|
| `weir_health` | `healthy`, `problems`, `advice`, `replicas`, `replicas_wanted`, `moving_shards`, `warnings` |
| `weir_views` | `name`, `key`, `kept` (`partial`, or `whole` with no key), `condition` (`serving`, or `building` while its indexes are built), `reads_per_second`, `hit_ratio`, `lag_ms`, `bytes`, `keys`, `write_cost`, `memory_bytes`, `index_bytes` |
| `weir_hot_keys` | `name`, `key`, `value`, `reads_per_second` |
| `weir_advice` | `name`, `key`, `read`, `index` (if its key is that of an index) |
| `weir_operators` | `name`, `key`, `id`, `inputs`, `operator`, `detail`, `kept`, `shared_with` |
| `weir_migrations` | `id`, `objects`, `phase`, `rows_done`, `rows_expected`, `rows_per_second`, `seconds_left` |
| `weir_workers` | `id`, `address`, `zone`, `up`, `draining` |
| `weir_worker_activity` | `address`, `fresh`, `reads`, `writes`, `view_bytes` |
| `weir_homes` | `shard` (from 0), `shards`, `worker` (its `id`), `is_here` (the worker that answers), `is_home`. Most shards have one home, and some two or three to even the load |

Rates are of the last four to eight seconds, and are sampled above a thousand reads a second. `lag_ms` is that of the worker that is furthest behind. `bytes` and `keys` count cached answers.
`write_cost` counts one row for each replica of each index that Weir made for the view, plus the work of maintaining its keys. `memory_bytes` has its answers and the rows in memory beneath them, on all workers. `index_bytes` is one copy of its indexes.
Each read of `pg_stat_activity` gathers its rows anew, even within a transaction.

| Metric | Counts |
|---|---|
| `weir_store_resident_bytes`, `weir_store_mirrored_bytes` | The memory of segments: of the worker's own shards, and of others |
| `weir_store_segments`, `weir_store_segments_awaited` | Segments in memory, and those that are being loaded or are about to be |
| `weir_store_lookups_resident_total` | Lookups that segments answered. Compare `weir_store_remote_requests_total` |
| `weir_store_lookups_from_files_total` | Lookups that read this worker's files |
| `weir_store_lookups_past_segments_total` | Lookups that went to a replica although their segment was here, as when a reader lags far behind |
| `weir_store_changes_bytes` | The record of which keys in segments have changed |
| `weir_background_idle_microseconds_total`, `weir_background_ordinary_microseconds_total` | Background work in idle time, and where no core was idle |
| `weir_view_reads_hosted_total`, `weir_view_forwards_declined_total` | Forwarded reads that this worker received, and those that a home did not answer |
| `weir_view_reads_overtaken_total` | Pipelined reads that were made again, because an earlier one was answered at a later position |
| `weir_view_keys_in_place_total`, `weir_keys_fetched_total` | Keys computed from memory, and keys that came from their owners |
| `weir_net_writes_total` | Sends to other nodes |

`WEIR_LOG=info,weir_store::segments=debug` logs a line for each index every 10 s: its shards in memory, their bytes, and the lookups a second that they answer and miss.
A JSON log line has `timestamp`, `level`, `message` and the event's own fields.

## Moving and draining workers

- A folder becomes its worker once the old address has been silent for 2.5 s. The locks of sessions that crashed there are free after 10 s. If its `--zone` has changed, shards move to stay in different zones.
- A copy that starts while its original runs fails `/ready` and refuses new sessions with `57P03`, and `weir status` warns. After an empty folder has taken a worker's address, that worker's own folder counts as a copy.
- A worker with an empty folder first asks the leader who it is, and answers `57P03` until there is a leader.
- If a worker moves to the address of one that is down, the latter is listed as `formerly HOST:PORT` until it returns or is given up on.
- `weir forget --moved` is not needed while the old address still belongs to the worker's machine, or once another worker has taken it.
- `weir forget` of a worker overrides no other check, and holds until the worker reports again or another voter leads.
- If too few workers are left during a drain, the command fails, and the worker keeps its shards until another joins.
- A worker counts toward [the quorums of workers](../docs/promises.md#where-two-promises-meet) from when half of the others have heard that it is up, until it is drained, forgotten, or given up on with no shard left. A moved worker counts at its new address once half have heard of that, or are known to have stopped at their former addresses. A read without the log costs two round trips for each batch of reads.
- After a start, `/ready` also waits up to 10 s until the worker's store has caught up and the others know that it is back. `/ready`, `weir up` and `weir init` ignore subscriptions, so that a cluster can be started in order to repair one.

## Splits

After a split has waited a minute, new migrations and staged `COPY`s wait for it a quarter of the time, in rounds that grow from 15 s to 8 minutes.

`scripts/grow target/release/weir 36` took a million rows from 3 workers to 36, and from 32 shards to 128, in 11 s on eight cores. No statement failed, and the longest took 207 ms (one run).

## Backups and history

- With two sessions on each of three workers, 3 million rows were backed up in 1.5 s and restored in 4.4 s.
- The first worker finishes the share of any other that stops, or is silent for 30 s. After `57P03` a table is read again, up to 60 times, and a restore repeats its steps likewise.
- The final check is the restore's own code, which rebuilds the schema and reads every row. Settings stored for a role or a database do not apply to a backup.
- The `\W` encoding is the `COPY` option `weir_compact`, for superusers.
- A restore adds foreign keys, views and roles last. If several run, only the last to begin can change anything.
- With S3, each session holds about 32 MiB. A backup reads its files back once, and a restore reads them twice.
- `restore --table` sends one `COPY` through the first `--url`. Columns that the backup lacks get their defaults, and the schema and sequences stay as they are.
- History keeps up to one version of a row for each snapshot. That doubled a small table under steady updates, and cost writes 1 to 3%. A read of the past gets `55000` once every replica of some shard has restarted or been replaced.

## Routing

- A key is forwarded about 5 times with 16 workers before the asker keeps it. If the asker then has to fetch something for it, the key goes to its home again for as many reads. So a key whose rows the asker cannot keep stays mostly at its home.
- The asker computes the answer itself if the home is silent for eight pings or four usual calls, whichever is less, and at least 15 ms. A home that answers other calls meanwhile gets 64 usual calls. A home that is far slower than the others loses its keys to the next replicas, a part at a time.
- A worker computes a key of up to about 500 rows itself if all are in its memory, and keeps it from its second use. Any other count or ranking that takes several lookups is computed and held by its [owner](owners.md), and a heavy key has two.
  Other workers keep a copy from their second fetch on, while maintaining it costs less than asking again. If an owner is slow or down, the asker computes the key itself.

Forwarded reads, lookups and their replies share one connection for each pair of workers. An idle link sends at once, and a busy one waits for a fuller packet:

| While the worker | It waits up to |
|---|---|
| makes over 16,000 sends a second | 4 ms |
| is over 25% busy, and its links could make over 5,000 sends a second | A part of a ping's round trip, which is half at 90% busy, and at most 16 ms |

The first rate grows in proportion beyond four threads. The replies of a pipeline [also wait for those behind them](packets-to-clients.md).

These are counts for each read of the hard site on 16 workers, a minute from cold, in one run before 0.4.0. [Another entry](a-home-for-each-key.md) compares other policies.

| Hits | Forwarded | Lookups | Requests for those | Busiest worker over the mean |
|--:|--:|--:|--:|--:|
| 0.55 | 0.85 | 2.8 | 0.75 | 1.08 |

```
WORKERS=16 SCALE=8 MEMORY=512MiB scripts/site --rate 8000 --readers 48 --warm-up 50 --during 'scripts/counts target/site/run 8'
```

`lanternpost run --route client` routes in each client. `--route front` stands for a balancer that routes by key to application servers, each with a few workers.

## Security

| Limit | |
|---|---|
| Sessions | Few enough to leave 3,072 descriptors, or half of all |
| Connections before login | On the SQL port, eight for each MiB of `--memory` and one for every eight descriptors, up to 4,096. The node port has a quarter of that, and HTTP as many, up to 256 |
| Their size | 20 KiB for a TLS handshake, and 32 KiB for the head of an HTTP request |
| A slow client | It may fall 3 s behind 1 MiB/s |

- A worker checks a password only while it is within the cluster's `weir.max_staleness`, and otherwise answers `57P03`. Without certificates, a role other than `weir` is still asked for its password if it has one.
- A certificate with a short life is warned of in its last quarter. The node's log warns each hour, and the metric takes the CA's expiry if that is sooner.
- A panic in a session's own code, outside any statement, ends that connection.
- Decoding a member's message does not panic, takes at most 16 MiB of stack, and takes memory in proportion to the frame. A message that is well formed and false may stop a node. Rows are decoded later than their message and are trusted likewise, as is a file whose checksums were forged.
- When one role has filled a worker, each other role [runs a few statements at a time](bugs/new-crowd-stops-other-roles.md), unless several roles have filled it together. Cheap statements never wait for [the threads that costly rows use](work-aside.md).
