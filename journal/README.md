# The journal

Why Weir is as it is. Each entry gives a problem, the options, and what decided it, and says what was measured and what only argued.
[ARCHITECTURE.md](../ARCHITECTURE.md) has the words that they use.

An entry that is marked **superseded** describes a design that has been replaced, in whole or in part. Its first line says what changed. It is kept for its reasons and its figures.
The first design for serving views ended after `3a4b18c`, whose `ARCHITECTURE.md` explains its words: graphs, lanes, feeds, mergers and bundles.

[bugs/](bugs/README.md) has a file for each known bug, indexed by component.

## The log and the cluster

- [verdicts-in-the-log](verdicts-in-the-log.md): the leader checks conflicts before it proposes, and logs its refusals. **Partly superseded** by [bug 5.2](bugs/5.2-large-write-stops-all-reads.md), [bug 5.1](bugs/5.1-hot-shard-takes-its-replicas-down.md) and [bug 4.7](bugs/4.7-build-fails-open-transactions.md).
- [own-segment-log](own-segment-log.md): why the log's files are ours, and not a library's.
- [voter-recovery](voter-recovery.md): one command line restarts a voter whose disk is intact, old or empty. **Partly superseded** by [a-log-that-goes-back](a-log-that-goes-back.md) and [receipts](receipts.md).
- [receipts](receipts.md): a voter whose process has restarted goes on at once, by a note in memory and witnesses. Recovery is a state machine.
- [a-log-that-goes-back](a-log-that-goes-back.md): the log goes on from the workers, and epochs keep two histories apart.
- [recovery-in-detail](recovery-in-detail.md): the rarer rules of each recovery, and what faults and limits cost. **Partly superseded** by [receipts](receipts.md), [copies-of-the-log](copies-of-the-log.md) and [half-of-the-workers](half-of-the-workers.md).
- [skipping-changes](skipping-changes.md): what a change costs a worker that has no use for it. **Partly superseded** by [pulling-answers](pulling-answers.md).
- [a-slow-leader](a-slow-leader.md): a leader that is throttled or loses packets gives way, and none does if all are slow.
- [when-a-node-is-ready](when-a-node-is-ready.md): what `/ready` waits for, so that the next node can be restarted.
- [replacing-a-voter](replacing-a-voter.md): the seats are fixed, and the log says who holds each.
- [ranges-in-the-conflict-check](ranges-in-the-conflict-check.md): a range, or a long transaction, conflicts only with writes to what it read.
- [ordered-sequences](ordered-sequences.md): ids rise with real time, at a round trip and no fsync for each draw.
- [freshness-proofs](freshness-proofs.md): how every worker proves that it is fresh, without all asking the leader. **Partly superseded** by [half-of-the-workers](half-of-the-workers.md).
- [half-of-the-workers](half-of-the-workers.md): a change of the schema needs half of the workers, and a read without the log over half.
- [placement](placement.md): shards are placed by a table in the log, not by a hash ring. **Partly superseded** by [bug 1.9](bugs/1.9-drain-drops-replicas.md) and [bug 1.10](bugs/1.10-flush-behind-the-log.md).
- [a-cluster-of-hundreds](a-cluster-of-hundreds.md): a tree by zones, routing in place of lingering, and what grew with the square. **Partly superseded** by [links-that-batch](links-that-batch.md) and [one-hop](one-hop.md).
- [links-that-batch](links-that-batch.md): one paced connection for each pair of workers, and budgets for what an overload multiplies.
- [one-hop](one-hop.md): a forwarded read has no task or timer, is filled where it began, and a laggard loses only a share of its keys.
- [venturing-a-fill](venturing-a-fill.md): why a read costs more on 16 workers, and which misses stay at their gateway.
- [packets-to-clients](packets-to-clients.md): a busy worker sends a pipeline's replies in one packet.
- [a-home-for-each-key](a-home-for-each-key.md): a gateway rents a cold key from its home, at its own position, and a few workers follow each seldom-read join. **Partly superseded** by [segments](segments.md).
- [many-workers-on-one-machine](many-workers-on-one-machine.md): runs of 48 to 1,000 workers, and twelve costs that grew with the cluster or fed themselves.
- [the-cost-of-a-cold-miss](the-cost-of-a-cold-miss.md): what a miss asks of other workers, why little of it can be spared, and when a home is hedged.
- [the-first-design-at-scale](the-first-design-at-scale.md): runs on 200 and 1,000 workers before partial state, real and simulated. **Superseded** by [on-separate-machines](on-separate-machines.md).
- [where-the-time-goes](where-the-time-goes.md): each phase of the run at full size, beside its limit, and what the machines did meanwhile.
- [holding-a-rate-at-size](holding-a-rate-at-size.md): twelve machines and the full size through a backfill and a lost worker, and what stands in the way.
- [on-separate-machines](on-separate-machines.md): every run of the hard site on 6 to 50 machines, and what each broke.
- [referrals](referrals.md): when all workers turn to the leader, it passes most of them on to each other.
- [formats-and-upgrades](formats-and-upgrades.md): backups are read by name, old folders go through the old binary, and each value is written in the oldest format that holds it.
- [suspicions-in-the-cluster](suspicions-in-the-cluster.md): what else an audit suspected of the log, the store and the commands, and what was found.
- [copies-of-the-log](copies-of-the-log.md): three workers keep what the voters keep, so a lost log comes back however far apart the workers stopped.
- [holders](holders.md): a write is acknowledged only once one worker has synced it too.
- [two-lanes-of-writes](two-lanes-of-writes.md): the slower of two replicas paces only bulk writes.
- [a-slow-relay](a-slow-relay.md): workers go around a slow parent in the stream.
- [a-tail-of-the-log-on-each-worker](a-tail-of-the-log-on-each-worker.md): workers that stopped at different writes can restart a lost log. **Superseded** by [copies-of-the-log](copies-of-the-log.md).
- [a-folder-is-one-replica](a-folder-is-one-replica.md): a worker's id is in its store and its location in the log, so it keeps its shards when it moves.
- [telling-a-copy](telling-a-copy.md): a file that holds its own time of creation shows that a folder is a copy.
- [vouching-for-the-last-writes](vouching-for-the-last-writes.md): voters on empty or copied folders go on only if workers have kept running or stopped cleanly.
- [what-no-node-can-tell](what-no-node-can-tell.md): six limits that no fix removes, each with its argument.
- [proof-or-force](proof-or-force.md): one function says whether the voters have lost nothing, and without proof they wait.

## The store

- [reading-at-a-position](reading-at-a-position.md): three ways to read rows as of one exact position.
- [segments](segments.md): the shards of indexes that are read most, in memory and on any worker; the table of changes; and one home for each shard.
- [direct-reads](direct-reads.md): a reader of our own for RocksDB's files, when it may be used, and what it gained.
- [warming-segments](warming-segments.md): mirrors are copied from a home's memory, large segments are compressed, and a worker that starts loads what it will need.
- [reading-in-place](reading-in-place.md): fills read resident rows with no cell, and an answer checks their keys in the table of changes.
- [resident-groups](resident-groups.md): counts and sums as segments, added up once by a replica and copied to any worker.
- [keys-in-place](keys-in-place.md): short keys of joins are computed with no future and no cell; what misses cost by view, and which stay at their gateway.
- [cold-reads](cold-reads.md): what a store beyond memory keeps resident, RocksDB's settings that were tried, and why reads from a disk stay at two fifths of the rate. **Partly superseded** by [direct-reads](direct-reads.md) and [segments](segments.md).
- [resident-chunks](resident-chunks.md): RocksDB was nine tenths of a lookup, so the rows in use are kept merged in front of it; and how scans spread, and disks are kept off serving threads. **Superseded** by [segments](segments.md).
- [copying-a-shard](copying-a-shard.md): a new replica becomes exact under writes, with no spool. **Partly superseded** by [bug 1.8](bugs/1.8-damaged-stores-wiped.md), [bug 5.8](bugs/5.8-failed-load-freezes-cluster.md) and [sorted-files](sorted-files.md).
- [computed-indexes](computed-indexes.md): replicas compute an index's rows, and a row that fails is recorded in its place.
- [narrow-indexes](narrow-indexes.md): what an index stores, what an account takes on disk, and the settings that were tried.
- [sorted-files](sorted-files.md): loads, backfills and copies of shards are sorted outside the engine, and written once.
- [bulk-at-full-size](bulk-at-full-size.md): what loads, backfills and copies would have met on 50 workers, and reads from a real disk.
- [copying-a-large-shard](copying-a-large-shard.md): overlapping the steps of a shard's copy. **Undone:** it overloaded the full cluster.
- [parcels-at-the-bottom](parcels-at-the-bottom.md): why a copy is no longer rewritten, and when it still is.
- [spreading-nulls](spreading-nulls.md): entries that start with NULL go to the shard of their second column.
- [segments-before-cells](segments-before-cells.md): large entries no longer send lookups past the segments.
- [filters-of-keys](filters-of-keys.md): Bloom filters for indexes that do not fit. **Undone:** no gain was seen.
- [splitting-shards](splitting-shards.md): the number of shards doubles at one entry, and the rows follow later.
- [backing-up-in-shares](backing-up-in-shares.md): many sessions read one position, each from some of the shards.
- [large-updates](large-updates.md): an `UPDATE` or a `DELETE` of millions of rows is staged as a load is.
- [compaction](compaction.md): why RocksDB rewrote indexes that nobody wrote, and the settings that were tried.
- [what-rocksdb-really-does](what-rocksdb-really-does.md): it counts the entries of only some files, tells no listener of some compactions, and never forgets an error.
- [deliveries-beside-the-stream](deliveries-beside-the-stream.md): files are ingested while the store goes on applying the log.
- [ending-among-deleted-keys](ending-among-deleted-keys.md): a page can end in a long run of deleted keys.
- [salvage-decides](salvage-decides.md): `weir salvage` chooses its sources, and says what it has proved.

## Dataflow and views

- [pulling-answers](pulling-answers.md): why changes are no longer pushed to held keys, how an answer knows that it is out of date, and what a later prototype found.
- [partial-state](partial-state.md): counts and rankings exist only for the keys that are read, and are computed by upqueries.
- [following-the-stream](following-the-stream.md): how operators keep the keys of materializations exact, fall behind by themselves, and pay their rent. **Partly superseded** by [the-rule-of-upkeep](the-rule-of-upkeep.md) and [workers-apart](workers-apart.md).
- [stored-tables](stored-tables.md): counts and rankings are hidden tables, changed in the same entry as the write, and what that costs beside two other designs. **Partly superseded** by [partial-state](partial-state.md).
- [hints](hints.md): a write carries the lookups of its followers, who use several threads, and what did not make following cheaper. **Superseded** by [far-keys](far-keys.md).
- [far-keys](far-keys.md): a write names the keys that it can reach, so that only their holders work on it; and where a plain write's time goes.
- [patching-segments](patching-segments.md): edits of segments are prefetched in batches, and what a commit waits for at the peak.
- [the-cost-of-following](the-cost-of-following.md): gates, floors and rent for each cell, and why many writes made following collapse. **Partly superseded** by [the-rule-of-upkeep](the-rule-of-upkeep.md) and [far-keys](far-keys.md).
- [who-follows-an-operator](who-follows-an-operator.md): why late keys fed an overload, and the tolls and crews that spare most workers an operator. **Mostly superseded** by [the-rule-of-upkeep](the-rule-of-upkeep.md) and [owners](owners.md).
- [the-rule-of-upkeep](the-rule-of-upkeep.md): each key is charged for its own changes, so following it never costs more than computing it again.
- [owners](owners.md): one rule says who holds a key, and heavy keys have two owners and checkpoints.
- [turns-of-heavy-keys](turns-of-heavy-keys.md): a key with a reader waits for no other work.
- [paying-for-heavy-lookups](paying-for-heavy-lookups.md): a flow is charged for the heavy work that its lookups cause.
- [largest-keys-of-the-site](largest-keys-of-the-site.md): why some of the site's views fail their first reads.
- [workers-apart](workers-apart.md): workers at different positions replay no changes for a read, so an overload does not feed itself; and what following costs.
- [preparing-heavy-keys](preparing-heavy-keys.md): finding and computing them on all cores, hurrying those that readers wait for, and five causes of stalls.
- [restoring-heavy-keys](restoring-heavy-keys.md): why checkpoints were lost under writes, and how keys catch up together.
- [a-minimum-that-many-share](a-minimum-that-many-share.md): why reads of a `min` over counts kept failing.
- [rankings-of-groups](rankings-of-groups.md): a ranking of a join's counts follows differences, with bounds on the groups that it does not list.
- [layers-of-the-dataflow](layers-of-the-dataflow.md): the cache, the filler and the follower are separate types, and where segments, owners and links will plug in.
- [keepers](keepers.md): a heavy key is computed once, and what followers' lookups cost without hints. **Superseded** by [owners](owners.md).
- [cold-keys-at-size](cold-keys-at-size.md): long upqueries go to their data, medium keys are held once, and why the shared pass went. **Partly superseded** by [owners](owners.md).
- [misses-that-grow](misses-that-grow.md): many-to-many joins and set operations are materialized, and what fans out is built only for long misses.
- [plans-for-real-views](plans-for-real-views.md): what a corpus of natural SQL showed the planner to lack, and what is built at once or only on evidence.
- [three-more-applications](three-more-applications.md): the plans, the caches and the waits that failed when whole applications were run under load.
- [queries-find-their-views](queries-find-their-views.md): planning a query as if it were a view, which scans to cache, and counting statements.
- [learning-by-waste](learning-by-waste.md): which wasteful reads are worth a build, in what order, and how a build is paced.
- [keeping-plans](keeping-plans.md): every step of a migration had each worker plan all its statements again, which set the held rate.
- [windows-of-time](windows-of-time.md): counts over the last day are stored too, and entries in the log move their edge. **Partly superseded** by [partial-state](partial-state.md) and [bug 2.17](bugs/2.17-window-ignores-consistency.md).
- [windows-over-joins](windows-over-joins.md): a window finds its leaving rows in the tables beneath it, and what scanning the join had cost.
- [the-cost-of-a-fill](the-cost-of-a-fill.md): where a miss's time went, how fills share a thread with hits, and why a site began slowly. **Partly superseded** by [batches-of-packed-fields](batches-of-packed-fields.md).
- [batches-of-packed-fields](batches-of-packed-fields.md): cursors pass a page's rows together and still packed, and joins share their rounds of misses.
- [large-queries](large-queries.md): scans stay packed, partial groups stop when they do not reduce, and a deep page reads each row once.
- [racing-plans](racing-plans.md): plans that only the data can choose between run by turns; and what two more schemas showed.
- [declared-indexes](declared-indexes.md): partial indexes that leave rows out, orders in mixed directions, later pages of a ranking, and a queue's deleted rows.
- [scouting-before-a-race](scouting-before-a-race.md): reading a few rows of each plan to choose the first.
- [other-applications](other-applications.md): blocks that arrive whole, two more workloads, and what a transaction's round trips cost.
- [reaching-the-index](reaching-the-index.md): optional filters, ranges under a limit, lists of pairs, `EXISTS`, and tests before lookups.
- [sampling-for-joins](sampling-for-joins.md): a query that joins whole tables samples them, and a fuzzer looks for quadratic plans.
- [counting-rows-beside-postgresql](counting-rows-beside-postgresql.md): a fuzzer counts the rows that statements read, and the first figures.
- [a-table-to-prefetch](a-table-to-prefetch.md): the caches have a table of our own, in which a batch of lookups waits for memory twice.
- [idle-time](idle-time.md): background work gets what clients leave, with a floor; and what else a migration and an overload cost.
- [one-budget](one-budget.md): all bulk work shares one budget, set by idle time. It replaces the throttles of the last entry.
- [stages-of-a-wait](stages-of-a-wait.md): what a read waits for, and pacing links by a ping.
- [work-aside](work-aside.md): costly rows, large plans and long statements move to threads that serve no client.
- [ordered-cursors](ordered-cursors.md): one planner and one evaluator for views and one-off queries, with no statistics. **Partly superseded** by [a bug fix](bugs/new-a-select-kept-other-rows-than-its-subquery.md).
- [holes-are-data](holes-are-data.md): one protocol for fills and changes, in place of two. **Superseded** by [pulling-answers](pulling-answers.md).
- [answers-are-intervals](answers-are-intervals.md): a session never goes back in time, and seldom waits for it. **Partly superseded** by [pulling-answers](pulling-answers.md).
- [cost-of-a-held-key](cost-of-a-held-key.md): the bytes that a key takes, against the aim. **Superseded** by [pulling-answers](pulling-answers.md).
- [cheap-misses](cheap-misses.md): a first fill needs no cells and seldom a message, and no large one holds the others up. **Superseded** by [pulling-answers](pulling-answers.md).
- [shedding-at-the-door](shedding-at-the-door.md): why refusing reads multiplied the load, and where a storm now waits. **Superseded** by [pulling-answers](pulling-answers.md).
- [keys-that-do-not-trace](keys-that-do-not-trace.md): keeping a view partial when its key does not reach every table. **Superseded** by [pulling-answers](pulling-answers.md).
- [which-views-share](which-views-share.md): how sibling views come to hold their state once, and what that saves. **Superseded** by [pulling-answers](pulling-answers.md).
- [first-rows](first-rows.md): the first rows of a join, without holding the join. **Superseded** by [pulling-answers](pulling-answers.md).
- [whole-views](whole-views.md): views with no key are spread over the workers, with no all-pairs exchange. **Superseded** by [pulling-answers](pulling-answers.md) and [partial-state](partial-state.md).
- [whole-views-at-size](whole-views-at-size.md): feeds that sleep, one report for each worker, and first pages that come by themselves. **Superseded** by [pulling-answers](pulling-answers.md) and [partial-state](partial-state.md).
- [summaries](summaries.md): rankings and totals are kept without the rows that they are made from. **Superseded** by [pulling-answers](pulling-answers.md) and [partial-state](partial-state.md).
- [exact-aggregates](exact-aggregates.md): an aggregate depends on its rows, and not on their history.
- [bounding-a-storm](bounding-a-storm.md): the memory of all concurrent upqueries is counted and limited.

## SQL

- [corner-cases](corner-cases.md): the rare cases behind the pages on views, transactions and SQL.
- [frames-and-recursion](frames-and-recursion.md): one operator for window functions, a recursion that a key can pass, and grouping sets as a union.
- [joins-without-equality](joins-without-equality.md): joins on ranges and arrays cost their matches, with no statistics.
- [subqueries-as-joins](subqueries-as-joins.md): how correlation is removed. **Partly superseded** by [bug 1.1](bugs/1.1-with-limit-differs-between-writes.md).
- [the-order-of-rows](the-order-of-rows.md): aggregates, limits and results keep the order of arrays and subqueries, and views stay exact. **Partly superseded** by [bug 1.1](bugs/1.1-with-limit-differs-between-writes.md) and [bug 4.16](bugs/4.16-valid-view-cannot-be-read.md).
- [the-order-of-foreign-keys](the-order-of-foreign-keys.md): keys act row by row as in PostgreSQL, and still read in bulk.
- [what-a-definition-means](what-a-definition-means.md): names are resolved once, whose time zone counts, and why errors show no hidden row.
- [inlining-functions](inlining-functions.md): a function written in SQL is gone before there is a plan.
- [functions-as-tables](functions-as-tables.md): a function is one line of a table, tested against PostgreSQL.
- [system-tables](system-tables.md): `pg_catalog`, time zones, and what real clients taught us.
- [bounding-a-statement](bounding-a-statement.md): no statement can exhaust the stack or the memory.
- [fuel](fuel.md): expressions count their work, and what a client keeps is on a lease.
- [holding-an-enum](holding-an-enum.md): ranks with gaps, so that labels change and rows do not; and how addresses, records and nested arrays sort.
- [unicode-cases](unicode-cases.md): Unicode's cases and classes, without breaking old rows or large patterns.
- [files-as-people-save-them](files-as-people-save-them.md): encodings and bad lines in `COPY`, and the history that `weir migrate` keeps.
- [checking-orders](checking-orders.md): deriving orders in one place, and checking them as rows pass.
- [correct-rounding](correct-rounding.md): `sin` and `exp` are the same on every host.
- [effects-on-demand](effects-on-demand.md): a plan draws and locks only for the rows that are read, or is refused.
- [subplans](subplans.md): a subquery that draws or locks is run only when a row reaches it.

## Sessions

- [the-path-of-a-read](the-path-of-a-read.md): what a hit costs, from bytes to bytes. **Partly superseded** by [one-hop](one-hop.md).
- [hits-on-many-cores](hits-on-many-cores.md): copies for each thread, a runtime for each core, and ten thousand connections. **Partly superseded** by [pulling-answers](pulling-answers.md).
- [redoing-at-the-leader](redoing-at-the-leader.md): a simple update of a hot row is redone, not refused.
- [many-writes](many-writes.md): where 50,000 writes a second spent their time, and how far apart entries should be.
- [a-pool-reads-its-writes](a-pool-reads-its-writes.md): why `weir.consistency` is `auto`, and what that costs.
- [the-cost-of-an-entry](the-cost-of-an-entry.md): wake-ups and messages, not bytes, set the cost of a write; plans that are kept.
- [filling-an-entry](filling-an-entry.md): an entry waits for the clients of the last; a spare follower; writing over zeros.
- [proofs-in-one-round-trip](proofs-in-one-round-trip.md): a worker counts the majority itself, which makes strict reads three times as fast.
- [trips-of-a-transaction](trips-of-a-transaction.md): refreshing without the leader, a grant in place of a proof, and what is left of a hot row's time.
- [hot-rows](hot-rows.md): writers of one row wait in line, and share a commit.
- [precedence](precedence.md): a transaction that keeps losing holds its rivals back. **Superseded** by [row-locks](row-locks.md).
- [row-locks](row-locks.md): one table of locks at the leader, and `READ COMMITTED` as the same machinery with fewer reads.
- [implicit-transactions](implicit-transactions.md): a batch that conflicts is run again, not refused.
- [admitting-statements](admitting-statements.md): one place checks a statement's session, binding and privileges, for every path.
- [locks-after-an-election](locks-after-an-election.md): whom a new leader waits for.
- [consumers-before-producers](consumers-before-producers.md): a serializable `SKIP LOCKED` that comes up short is ordered before the inserts that it missed.
- [floors-and-shortcuts](floors-and-shortcuts.md): one floor for each statement, and a batch takes only the shortcuts that its effects allow.
- [long-queues](long-queues.md): locks cost no more than their queues are long.

## Migrations

- [overlapping-schema-changes](overlapping-schema-changes.md): DDL goes on while a migration runs.
- [migrations-meet-transactions](migrations-meet-transactions.md): pending constraints leave the catalog, and open transactions are carried over. **Mostly superseded** by [locks-on-relations](locks-on-relations.md).
- [the-race-for-the-catalog](the-race-for-the-catalog.md): why a small migration took 40 s on a slow log, and three fixes that work only together.
- [when-a-weak-lock-lapses](when-a-weak-lock-lapses.md): the order of the log decides, and not whom a drain has asked.
- [locks-on-relations](locks-on-relations.md): carrying transactions over a migration never converged, so they wait for each other.
- [filling-a-new-index](filling-a-new-index.md): moving a table's rows to a new index, under writes and crashes. **Partly superseded** by [sorted-files](sorted-files.md).
- [loads-larger-than-memory](loads-larger-than-memory.md): a `COPY` of any size stays atomic, and goes straight to its shards. **Partly superseded** by [sorted-files](sorted-files.md).
- [checking-catalogs](checking-catalogs.md): one check of the whole catalog after each DDL statement, and how panics are contained.
- [verifying-indexes](verifying-indexes.md): finding the indexes that 0.2 left different from their tables. **Partly superseded** by [verifying-before-serving](verifying-before-serving.md).
- [migrations-keep-their-work](migrations-keep-their-work.md): a migration that steps back, or meets another change, does not read its table again.

## Running it

- [operating-in-detail](operating-in-detail.md): the metrics, internals and rare cases behind the pages on operating, routing and security.
- [following-in-detail](following-in-detail.md): the rare cases of each step in moving from PostgreSQL.
- [following-postgresql](following-postgresql.md): keeping the promises over logical replication, which has no DDL and no clock.
- [one-allocator](one-allocator.md): keeping the resident size within `--memory`.
- [one-pool-of-memory](one-pool-of-memory.md): how statements, views and caches share a worker's memory.
- [taking-turns-at-memory](taking-turns-at-memory.md): a statement that is crowded out waits, and only one that is too large fails.
- [grants-in-the-catalog](grants-in-the-catalog.md): every statement is checked against its role, at little cost to a read.
- [databases-in-one-catalog](databases-in-one-catalog.md): only names keep databases apart, a binding is for one search path, and what `pg_dump` needed.
- [printing-definitions](printing-definitions.md): the kept text of a view is edited for today's names, and bound again as a check.
- [backups-in-a-bucket](backups-in-a-bucket.md): S3, compression, and the restore of one table. Why there is no archive of the log yet.
- [backing-up-the-bound-schema](backing-up-the-bound-schema.md): a backup is one transaction, and keeps the catalog rather than SQL for it. **Partly superseded** by [bug 6.3](bugs/6.3-clauses-accepted-and-ignored.md) and [bug 1.13](bugs/1.13-late-step-of-a-restore.md).
- [watching-without-cost](watching-without-cost.md): sampled reads, and figures that are gathered only when asked for. **Partly superseded** by [charging-a-view](charging-a-view.md).
- [charging-a-view](charging-a-view.md): a view's cost in writes and memory, from counts that were kept already.
- [reading-the-past](reading-the-past.md): `weir.as_of` reads at a few snapshots that all workers choose alike, and what they cost.
- [looking-like-a-standby](looking-like-a-standby.md): what a follower tells drivers, and a dropped column that fails only its views.
- [a-cutover-that-refuses](a-cutover-that-refuses.md): a cutover fails rather than lose commits, constraints or sequences.
- [keeping-the-upstreams-defaults](keeping-the-upstreams-defaults.md): how a cutover learns the settings that the application's sessions had, and whom it gives them to.
- [following-by-identity](following-by-identity.md): how followed columns and labels are matched across the upstream's migrations.
- [running-a-file-once](running-a-file-once.md): `weir migrate` refuses a file when it cannot tell what has already run.
- [mending-what-0.2-stored](mending-what-0.2-stored.md): the upgrade plans views again, and marks the constraints that are false. **Partly superseded** by [verifying-before-serving](verifying-before-serving.md).
- [verifying-before-serving](verifying-before-serving.md): no cluster is shared with 0.2, and its folders are served only once they have been verified.
- [collations-of-an-upstream](collations-of-an-upstream.md): what would go by a collation or a type that Weir lacks is refused, and whose default a literal has.
- [upgrading-followed-tables](upgrading-followed-tables.md): followed tables are compared after the upgrade, and not copied. **Partly superseded** by [what-keeps-a-table-from-being-read](what-keeps-a-table-from-being-read.md).
- [what-keeps-a-table-from-being-read](what-keeps-a-table-from-being-read.md): reads, backups and health share one test of a followed table, and an unverified one stops alone.
- [one-history-of-an-upstream](one-history-of-an-upstream.md): a follower keeps to one history, and a cutover goes by an inventory.

## Speed

- [baseline](baseline.md): the first whole version beside PostgreSQL.
- [figures-of-the-first-release](figures-of-the-first-release.md): every benchmark up to release 0.1, and what its fixes cost.
- [earlier-figures](earlier-figures.md): runs between releases 0.1 and 0.2, which later ones have replaced.
- [figures-before-0.4](figures-before-0.4.md): runs from release 0.2 until 0.4, many of them single and on a busy machine.
- [figures-of-0.4](figures-of-0.4.md): how release 0.4 was measured, every run, and what was lost.
- [raising-the-held-rate](raising-the-held-rate.md): holding against forwarding, what set the tail, and storm control. **Partly superseded** by [pulling-answers](pulling-answers.md).
- [fill-on-the-hit](fill-on-the-hit.md): a miss is computed where it is looked up, and a statement's future was 67 KB.
- [the-tail-of-the-site](the-tail-of-the-site.md): a wait for windows that no load explained, what a crash costs, and telling a storm from a burst.
- [what-a-migration-costs-readers](what-a-migration-costs-readers.md): binding again, compactions, and a cold worker.
- [replies-together](replies-together.md): a short hit is answered in place, and a crowd of connections sends together.
- [resident-code](resident-code.md): code that was never run took a third of the smallest node.
- [carrying-a-binding](carrying-a-binding.md): the catalog notes what the binder reads, so most statements outlast a migration.
- [a-flat-profile](a-flat-profile.md): why the held rate is below the peak, and what was tried on a read with no large item.
- [huge-pages](huge-pages.md): a node takes them only while it has room to spare.
- [a-core-for-each-thread](a-core-for-each-thread.md): workers that know nothing of each other share out a machine's cores.
- [guided-builds](guided-builds.md): how a profile reaches the compiler, and the tests.
- [builds-and-gates-for-parallel-work](builds-and-gates-for-parallel-work.md): the plain profile, shared sites and builds, and a gate for each area.
- [a-slow-worker](a-slow-worker.md): passing over a peer that is far slower than the rest. **Partly superseded** by [one-hop](one-hop.md).
- [faults-on-200-workers](faults-on-200-workers.md): two faults of the driver, and too few cores.
- [noticing-a-cut-off-worker](noticing-a-cut-off-worker.md): each worker probes the next in a ring. **Partly superseded** by [bug 5.10](bugs/5.10-cut-off-worker-stops-migrations.md) and [a bug fix](bugs/new-two-cut-off-workers-stop-migrations.md).
- [what-a-fault-costs](what-a-fault-costs.md): crashes start no builds, workers come back warm, and copies yield. **Partly superseded** by [warming-a-worker](warming-a-worker.md).
- [warming-a-worker](warming-a-worker.md): four workers of which one was cold held less than three, so it copies a peer's cells. **Partly superseded** by [segments](segments.md) and [warming-segments](warming-segments.md).
- [a-crash-with-many-whole-views](a-crash-with-many-whole-views.md): an unexplained error, a view that stopped fitting, and builds in turn. **Superseded** by [pulling-answers](pulling-answers.md) and [partial-state](partial-state.md).

## Testing

- [the-simulator](the-simulator.md): the whole cluster on one thread, from a seed.
- [planted-bugs-of-leases](planted-bugs-of-leases.md): the faults that catch a lock which is given back or used too late.
- [searching-for-an-order](searching-for-an-order.md): checking what clients saw against the promises.
- [auditing-gates-and-new-sql](auditing-gates-and-new-sql.md): an independent audit of gates, scattered upqueries, `MERGE`, domains and temporary tables.
- [auditing-homes-and-direct-reads](auditing-homes-and-direct-reads.md): the audit before release 0.2, of forwarding, hints, proofs, direct reads, races of plans and deferred keys.
- [auditing-keys-in-place-and-the-past](auditing-keys-in-place-and-the-past.md): an independent audit of those and of sparse indexes, and how flaky tests were found by stalling nodes.
- [auditing-partial-state](auditing-partial-state.md): an independent audit of kept keys, locks and cached queries, and of the tests that changed with them.
- [auditing-subscriptions-and-watches](auditing-subscriptions-and-watches.md): an independent audit of those, of functions and of splits: what held, and how the tests changed.
- [what-the-fixes-cost](what-the-fixes-cost.md): the site's benchmark beside release 0.2.
- [finds-by-part](finds-by-part.md): how many bugs each independent test has found since 0.2.
- [past-audits](past-audits.md): every audit and fault run, and what each found.
- [checking-answers-under-load](checking-answers-under-load.md): the benchmark checks every answer as it runs.
- [three-hundred-views](three-hundred-views.md): checking 300 views without modelling each.
- [what-the-fuzzer-found](what-the-fuzzer-found.md): random views against PostgreSQL, and the bugs that they showed.
- [testing-histories](testing-histories.md): random transactions and migrations against PostgreSQL, and which planted bugs that finds.
- [ways-of-sending](ways-of-sending.md): each transaction is sent in every way that a driver can, beside rivals.
- [judging-statements-that-wait](judging-statements-that-wait.md): how the test of histories judges a reply from before a wait for a lock.
- [which-checks-to-merge](which-checks-to-merge.md): what each checker and fault injector does that no other can.
- [second-reading-of-tests](second-reading-of-tests.md): which changed tests had become weaker, and what restores them.
- [generating-arguments](generating-arguments.md): every function against PostgreSQL on generated arguments, and the parsers that it replaced.
- [garbling-the-inputs](garbling-the-inputs.md): fuzzing the protocols, SQL and the disks, and what that cannot find.
- [suspicions-in-sql](suspicions-in-sql.md): what was suspected of SQL, views and transactions, and how each came out.
- [watches](watches.md): how a watch learns that its answer has changed, and how notifications travel.
- [merge-temporary-tables-and-domains](merge-temporary-tables-and-domains.md): those three and GIN indexes, each lowered to what Weir had.
- [extension-types-and-unique-keys](extension-types-and-unique-keys.md): `citext`, `hstore`, ranges and deferrable `UNIQUE`, and why `DO` has no interpreter.

## Plots

The plot [latency.svg](latency.svg) belongs to [figures-of-the-first-release](figures-of-the-first-release.md), and [run-5.svg](run-5.svg) to [earlier-figures](earlier-figures.md).
The plots [run-3-backfill.svg](run-3-backfill.svg), [run-3-faults.svg](run-3-faults.svg) and [run-of-0.2.svg](run-of-0.2.svg) belong to [on-separate-machines](on-separate-machines.md).
The plot [run-of-0.4.svg](run-of-0.4.svg) belongs to [where-the-time-goes](where-the-time-goes.md).
