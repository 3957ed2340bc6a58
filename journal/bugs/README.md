# Bugs

Each bug has a file that says how it showed, what caused it, how it was fixed and which test shows it. Bugs are fixed unless they are marked here, though some files name a case that remains.
The [known issues](../../docs/known-issues.md) list those that users can still meet.

| Component | Bugs | Open or partly fixed |
|---|--:|--:|
| [The log and its voters](#the-log-and-its-voters) | 46 | 2 |
| [Workers, placement and the network](#workers-placement-and-the-network) | 28 | 2 |
| [The store and its disks](#the-store-and-its-disks) | 68 | 7 |
| [Views and caches](#views-and-caches) | 44 | 4 |
| [SQL: planning, expressions and types](#sql-planning-expressions-and-types) | 70 | 1 |
| [Transactions, locks and sequences](#transactions-locks-and-sequences) | 90 | 4 |
| [Migrations and large writes](#migrations-and-large-writes) | 127 | 9 |
| [Sessions and the client protocol](#sessions-and-the-client-protocol) | 52 | 1 |
| [Memory](#memory) | 51 | 5 |
| [Roles and security](#roles-and-security) | 35 | 0 |
| [Backups and dumps](#backups-and-dumps) | 39 | 2 |
| [`weir migrate`](#weir-migrate) | 12 | 0 |
| [Upgrades](#upgrades) | 12 | 0 |
| [Following PostgreSQL](#following-postgresql) | 98 | 5 |
| [Tests, the build and the example](#tests-the-build-and-the-example) | 5 | 0 |

A bug's number tells where it was found. Lists 1 to 6 were found at `22a265a`: 1 lost data, 2 gave wrong answers, 3 crashed a node or let someone in, 4 failed or starved migrations and views,
5 stopped a cluster, and 6 broke other promises. List 16 was found in release 0.3 (`0aaccf10`), and lists 19 to 25 in release 0.4 (`2a9adacc`). Most bugs without a number were found while others were being fixed.

## Found in 0.2

Lists 10 to 15 were found in release 0.2 (`7dcebcae`). They are marked † below, as are the bugs that were found while fixing them.
[The changelog](../../CHANGELOG.md#what-02-may-have-done-to-your-data) says what users of 0.2 should check.

## The log and its voters

- [1.7](1.7-log-behind-the-workers.md): Nobody noticed a log that was behind the workers
- [1.11](1.11-recovery-copied-a-rolled-back-log.md): Recovery cut an intact log to match a peer that was rolled back meanwhile
- [1.12](1.12-one-voter-counted-twice.md): One voter could count as two
- [2.10](2.10-one-clock-moves-the-log.md): The leader's clock was a year ahead for a second, and views of `now()` were wrong for a year
- [2.18](2.18-clock-stands-still.md): While the voters could not write, reads counted as fresh by a clock that stood still
- [5.5](5.5-slow-disk-no-election.md): One voter's slow fsync prevented any election
- [5.6](5.6-deaf-leader.md): A leader that could not be reached went on leading
- [5.7](5.7-leader-without-a-majority.md): A leader without a majority kept the majority from electing
- [5.9](5.9-full-log-never-cut.md) (**partly fixed**): Voters whose disks were full could never cut their log
- [5.13](5.13-hung-leader.md): A leader with a hung disk was "healthy", and outgrew `--memory`
- [5.14](5.14-leader-cannot-read-its-log.md): A leader that could not read its log hid it
- [5.17](5.17-old-disk-after-two-replacements.md): An old disk from before two replacements of voters never recovered
- [5.18](5.18-restart-with-one-away.md): With one voter of three away, restarting another stops the cluster
- [7.7](7.7-old-log-hears-only-its-old-workers.md): An old log heard only the workers that it knew
- [7.8](7.8-parted-worker-outlasts-the-lineage.md): A worker of an abandoned history was taken back after 128 elections
- [14.3](14.3-old-log-passes-known-workers.md)†: A log on an old disk went on past workers that it knew of
- [16.2](16.2-voters-on-other-folders.md): After a crash of all nodes, voters on empty or copied folders went on without the last writes
- [20.2](20.2-part-of-a-proof.md): One clean stop let voters on empty folders go on without the last writes
- [20.3](20.3-receipts-showed-a-loss.md): Voters logged that their disks had gone back, and went on
- [20.4](20.4-snapshots-lost-the-last-writes.md): Voters on snapshots lost the last writes
- [20.5](20.5-copy-of-the-log-was-deleted.md): A returning worker deleted the only copy of a write
- [20.7](20.7-clean-stop-voided-the-receipt.md): SIGTERM voided a voter's receipt
- [20.10](20.10-full-worker-kept-the-log-down.md): One worker with a full disk kept the log down after a reboot
- [20.11](20.11-parted-stores-could-not-be-gone-back-to.md) (**partly fixed**): Stores that were set aside a moment apart could not be gone back to
- [20.12](20.12-status-advised-init.md): `weir status` advised `weir init` beside a worker that had every row
- [K25](K25-forced-log-refuses-migrations.md)†: A log that is forced past most workers refuses migrations for up to an hour
- [K26](K26-old-node-is-taken-for-another-history.md)†: A node that was 128 terms old was taken for another history
- [K8](K8-force-does-not-say-what-is-lost.md)†: `weir force-recovery` did not say which writes it gave up
- [blank-payloads](new-blank-payloads.md): Raft is given entries with blank payloads
- [blank-voters-wait-for-a-blank-worker](new-blank-voters-wait-for-a-blank-worker.md): Voters with empty disks never went on if one worker's was empty too
- [clean-reboot-beside-a-dead-voter](new-clean-reboot-beside-a-dead-voter.md): A clean reboot beside a dead voter stops the log if no worker keeps running
- [cut-log-loses-writes-in-silence](new-cut-log-loses-writes-in-silence.md)†: A lone voter whose log was cut short dropped acknowledged writes in silence
- [drained-workers-hold-up-an-epoch](new-drained-workers-hold-up-an-epoch.md): Workers that had been drained and stopped kept a new epoch from changing the schema
- [ended-history-won-by-the-clock](new-ended-history-won-by-the-clock.md): A node of an ended history could prevail, if clocks had been ahead
- [farewell-outlives-a-forced-life](new-farewell-outlives-a-forced-life.md): A voter's farewell outlived a forced recovery on another folder
- [good-receipt-was-not-taken](new-good-receipt-was-not-taken.md): Voters that had lost nothing did not go on by their receipts
- [init-shuts-the-workers-out](new-init-shuts-the-workers-out.md): `weir init`, run again, created a second cluster over the workers' own
- [log-forgets-an-excuse](new-log-forgets-an-excuse.md): Workers missed a migration under a raised bound, after the log had forgotten whom it excused
- [old-disks-shun-an-empty-heir](new-old-disks-shun-an-empty-heir.md)†: Voters on disks from before `weir replace-voter` never recover beside an empty new voter
- [page-cache-after-a-failed-fsync](new-page-cache-after-a-failed-fsync.md): A restarted voter trusted its page cache after a failed fsync
- [restart-waits-for-a-dead-worker](new-restart-waits-for-a-dead-worker.md)†: A restart of most voters waits for a worker that is down
- [running-worker-is-given-up](new-running-worker-is-given-up.md)†: Voters gave up the writes of a worker that they had heard, with no force
- [stopped-machine-keeps-old-promises](new-stopped-machine-keeps-old-promises.md): A virtual machine that had been stopped took an old vote, or an old farewell, for new
- [stopped-worker-saves-nothing](new-stopped-worker-saves-nothing.md)†: A worker that was stopped cleanly could not make up for an old log
- [uncommitted-tail-of-an-old-disk](new-uncommitted-tail-of-an-old-disk.md): Two workers of one epoch could exchange rows of two histories
- [uneven-workers-strand-shards](new-uneven-workers-strand-shards.md)†: A log that had gone back could not go on from workers that had stopped at different positions

## Workers, placement and the network

- [1.9](1.9-drain-drops-replicas.md): `weir drain` dropped replicas that it had nowhere to put
- [2.20](2.20-suspended-worker.md): A machine that had been suspended served stale reads on waking
- [2.21](2.21-migration-through-new-worker.md): Workers that were cut off missed a migration or a `REVOKE` that was run through one that had just joined
- [5.1](5.1-hot-shard-takes-its-replicas-down.md): An import into one shard got all three of its replicas marked down
- [5.2](5.2-large-write-stops-all-reads.md): One large write made every worker refuse reads of unrelated views
- [5.3](5.3-returning-worker-never-catches-up.md): A returning worker never caught up while a bulk insert went on
- [5.10](5.10-cut-off-worker-stops-migrations.md): One worker that was cut off from the others stopped all migrations
- [5.15](5.15-slow-names.md): Slow lookups of names prevented every new connection
- [5.16](5.16-failed-replacements-stop-repair.md): After three failed replacements a lost worker was never rebuilt
- [14.9](14.9-new-workers-fail-open-reads.md)†: Adding workers failed open cursors, snapshots and backups
- [15.5](15.5-drain-counts-a-dead-worker.md)†: A drain counted on a dead worker, and never ended
- [15.8](15.8-status-misses-cut-voters.md)†: `weir status` said healthy while voters were cut off
- [16.1](16.1-moved-workers-delete-their-shards.md): Workers that moved and came back deleted shards from every folder
- [16.11](16.11-sighup-killed-a-node.md): SIGHUP killed a node
- [20.8](20.8-ailing-worker-was-never-replaced.md): A worker that was slow or cut off was never replaced
- [20.9](20.9-forget-did-not-end-the-wait.md): `weir forget` did not end the wait
- [block-refused-under-raised-bound](new-block-refused-under-raised-bound.md): Without the voters, a raised staleness bound served lone reads but not blocks
- [broken-link-stops-migrations](new-broken-link-stops-migrations.md): One broken link between two workers stopped builds and checks, in a healthy cluster
- [cut-worker-answers-by-an-old-schema](new-cut-worker-answers-by-an-old-schema.md): A worker that was cut off answered questions by its old schema
- [drained-worker-got-no-shards](new-drained-worker-got-no-shards.md): A drained worker that was started again at once, on an empty folder, got no shards
- [forgotten-workers-serve-an-old-schema](new-forgotten-workers-serve-an-old-schema.md) (**partly fixed**): Workers that a restored log had forgotten served an old schema for an hour
- [garbled-key-stops-a-blank-worker](new-garbled-key-stops-a-blank-worker.md): A lookup with a garbled key stopped a worker that had joined no cluster
- [last-replica-left-alone](new-last-replica-left-alone.md): After two failed replacements, a shard's last replica was never copied
- [moved-and-copied-folders-have-gaps](new-moved-and-copied-folders-have-gaps.md) (**open**): What is left of moved and copied folders
- [name-leads-to-another-node](new-name-leads-to-another-node.md): A name that had once led to another node did so for good
- [outage-with-one-worker-away](new-outage-with-one-worker-away.md): With the voters down, one worker that is down makes all others refuse, whatever their bound
- [two-cut-off-workers-stop-migrations](new-two-cut-off-workers-stop-migrations.md): Two workers that were cut off together stopped all migrations
- [worker-is-known-by-its-address](new-worker-is-known-by-its-address.md)†: No shard was served if all its replicas moved to new addresses

## The store and its disks

- [1.8](1.8-damaged-stores-wiped.md): One flipped bit on each of three workers lost rows
- [1.10](1.10-flush-behind-the-log.md): A replica counted as durable after the log had been cut past its last flush
- [3.2](3.2-long-keys.md): Nothing bounded the key of an index
- [3.5](3.5-load-on-full-disk.md): A full disk at a large `COPY` was a panic, at every restart
- [3.6](3.6-unreadable-sector.md): A sector that read as EIO was never repaired, and ended in a panic
- [5.4](5.4-repair-starved-by-scans.md): Scans kept a lost disk from being rebuilt
- [5.8](5.8-failed-load-freezes-cluster.md): A `COPY` that was too large for the disks froze the cluster after it had failed
- [5.11](5.11-stalled-disk-hangs-loads.md): One stalled disk hung every large `COPY`, in a healthy cluster
- [5.12](5.12-healthy-without-its-index.md): The cluster was healthy while no replica had an index
- [7.9](7.9-manifest-bit-deletes-tables.md): One flipped bit in RocksDB's manifest deleted intact tables
- [8.8](8.8-no-hard-links.md): With no hard links, one large write froze every worker
- [14.4](14.4-damaged-load-stops-every-store.md)†: A load that was damaged on every replica stopped every store
- [14.10](14.10-deleted-rows-keep-their-room.md)†: Deleted rows kept their room, and a restart forgot that of a TRUNCATE
- [20.1](20.1-last-rows-were-emptied.md): Disks that returned with the only rows of a large `COPY` were emptied
- [20.6](20.6-salvage-missed-the-last-rows.md): `weir salvage` missed the last rows, and exited with 0
- [20.13](20.13-salvage-wrote-to-the-store.md): `weir salvage` wrote to the store
- [21.14](21.14-open-transactions-erase-the-history.md) (**open**): Open transactions erase the history
- [25.3](25.3-reads-step-over-deleted-rows-again.md): Every read stepped over the rows that had left the front of an order
- [25.4](25.4-deleted-long-key-stops-scans-and-copies.md): After a long key was deleted, its shard could be neither scanned nor copied
- [K27](K27-stale-store-restarts-again-and-again.md): A worker with a stale store restarted again and again
- [an-index-too-large-for-the-disk-may-never-fail](an-index-too-large-for-the-disk-may-never-fail.md): An index that is too large for the disk may never fail
- [close-waits-on-a-full-disk](new-close-waits-on-a-full-disk.md): A store on a full disk could never be closed
- [computing-replica-is-taken-to-be-stuck](new-computing-replica-is-taken-to-be-stuck.md)†: A read got `57P03` while its replica computed wide entries of an index
- [copies-starve-a-rewrite](new-copies-starve-a-rewrite.md)†: A damaged store was never rewritten beside staged loads
- [copy-misses-an-abandoned-mark](new-copy-misses-an-abandoned-mark.md)†: A copy of an abandoned index could lack rows, and its mark too
- [costly-index-stops-every-table](new-costly-index-stops-every-table.md)†: A large write beneath a costly computed index held up every table
- [damaged-manifests-set-every-store-aside](new-damaged-manifests-set-every-store-aside.md)†: A bit in the manifest of each replica put all their rows out of reach
- [damaged-store-waits-at-former-peers](new-damaged-store-waits-at-former-peers.md): A damaged store waited for ever at peers that its shard had left
- [damaged-store-waits-for-the-dead](new-damaged-store-waits-for-the-dead.md): A damaged store with no room waited for a worker that had been replaced
- [deleted-rows-hold-the-serving-thread](new-deleted-rows-hold-the-serving-thread.md): A read of a list with many deleted rows held up every other client of its worker
- [deletion-frees-nothing](new-deletion-frees-nothing.md): On a full disk, deleting a part of a table's rows could free no room
- [drop-frees-nothing-on-a-full-disk](new-drop-frees-nothing-on-a-full-disk.md) (**open**): `DROP` frees nothing on a disk that another program has kept full
- [folder-not-synced](new-folder-not-synced.md): A node's new folder was not synced into its parent
- [full-and-damaged-stores-wait](new-full-and-damaged-stores-wait.md): A full store and a damaged one waited for each other
- [full-store-never-opened](new-full-store-never-opened.md): A store whose own files have filled its disk never opens again
- [full-workers-cannot-restore-a-voter](new-full-workers-cannot-restore-a-voter.md) (**open**): Nearly full workers cannot restore a lost log
- [held-room-is-given-away](new-held-room-is-given-away.md): Each flush on a tight disk let another program take the room that the store held
- [large-row-on-a-slow-link](new-large-row-on-a-slow-link.md): On a slow link, a shard with a large row could never be copied
- [large-worker-refills-slowly](new-large-worker-refills-slowly.md): A worker that lost its disk was not healthy again within 30 s
- [loads-starve-a-rewrite](new-loads-starve-a-rewrite.md): A damaged store was rewritten only slowly beside staged loads
- [long-fractions-hold-up-writes](new-long-fractions-hold-up-writes.md): Indexed numbers with long fractions held up other writes for seconds
- [missed-load-strands-every-table](new-missed-load-strands-every-table.md): A missed load stranded every table of the last replica
- [one-damaged-block-of-a-store-loses-many-shards](new-one-damaged-block-of-a-store-loses-many-shards.md) (**open**): One damaged block loses the staged chunks of many shards
- [one-wide-file-keeps-a-disk-full](new-one-wide-file-keeps-a-disk-full.md): One wide file kept a disk full
- [parcel-into-damage](new-parcel-into-damage.md): A large entry or a load stopped a damaged store from following the log
- [paused-compactions-stop-backfills](new-paused-compactions-stop-backfills.md): One worker's paused compactions stopped every backfill and staged load
- [provisional-store-fails-again](new-provisional-store-fails-again.md): Two stores of three that failed again while they were being replaced waited for each other
- [replacement-fills-the-other-disks](new-replacement-fills-the-other-disks.md): Replacing a worker fills the disks of the others
- [restart-ended-the-worker](new-restart-ended-the-worker.md): A worker that was to restart itself exited instead
- [restore-keeps-an-orphan](new-restore-keeps-an-orphan.md): A restore keeps an orphan under a valid foreign key
- [rewrite-is-as-slow-as-its-store-grows](new-rewrite-is-as-slow-as-its-store-grows.md): A damaged store was rewritten about as slowly as it grew
- [salvage-emptied-a-damaged-store](new-salvage-emptied-a-damaged-store.md): `weir salvage` replaced a damaged store by an empty one
- [salvage-lost-rows-whose-key-changed](new-salvage-lost-rows-whose-key-changed.md) (**partly fixed**): The salvage recipe lost rows whose key the damaged write had changed
- [salvage-of-a-replaced-worker](new-salvage-of-a-replaced-worker.md): The salvage recipe could pick a worker that had none of a damaged shard's rows
- [salvage-shifted-columns](new-salvage-shifted-columns.md): `weir salvage --checkpoint` printed the old columns after a migration
- [salvage-undid-a-write-in-sound-shards](new-salvage-undid-a-write-in-sound-shards.md): The salvage recipe undid a `DELETE` in sound shards
- [salvage-undid-later-deletes](new-salvage-undid-later-deletes.md): `weir salvage` brought back rows that were deleted after the damaged write
- [second-replica-overflows](new-second-replica-overflows.md): A second replica could fill its disk while the first was being replaced, and no `DROP` reached either
- [shards-were-sent-to-a-full-disk](new-shards-were-sent-to-a-full-disk.md): The shards of a dead or draining worker were sent to a full disk
- [slow-repair-outlasts-the-simulator](new-slow-repair-outlasts-the-simulator.md): A stale store was copied only after its peers had read everything, and two waited for each other
- [small-empty-store-took-no-shards](new-small-empty-store-took-no-shards.md): An empty store on a small disk took no shards
- [small-pages-copied-slowly](new-small-pages-copied-slowly.md): Shards were copied two at a time, however small their pages, and waited for the largest
- [stale-store-restarted-in-vain](new-stale-store-restarted-in-vain.md): A worker with a stale store restarted when the log could not help it
- [stale-stores-wait-for-a-restart](new-stale-stores-wait-for-a-restart.md): Shards whose replicas were all stale waited for a restart
- [unsound-stores-need-an-operator](new-unsound-stores-need-an-operator.md) (**partly fixed**): Damaged stores with no room wait for an operator
- [unsynced-folders](new-unsynced-folders.md): The path to a store was not synced
- [used-up-reserve-stays-full](new-used-up-reserve-stays-full.md) (**partly fixed**): A replica that has used up its reserve can stay full after a `DELETE`
- [write-larger-than-the-disks](new-write-larger-than-the-disks.md): One write that is larger than the room on the disks froze the cluster until they were grown

## Views and caches

- [2.4](2.4-redone-update-corrupts-a-ranking.md): A stored ranking was wrong for good after the leader redid an update
- [2.9](2.9-statements-share-an-answer.md): Two statements shared one cached answer
- [2.16](2.16-view-loses-order-of-view-beneath.md): A view over a materialized view lost that view's order
- [2.17](2.17-window-ignores-consistency.md): A stored window ignored the connection's consistency and bound
- [3.12](3.12-abandoned-reads.md): Abandoned reads shut a view on a worker for good
- [4.3](4.3-starved-beneath-a-stored-table.md): Beneath a stored table, a write or a build could lose at the leader for ever
- [4.4](4.4-moves-starve-a-write.md): Moves of the window time starved a write, with no other client
- [4.9](4.9-rebuild-starved-by-readers.md): A view's readers starved the rebuild that would relieve them
- [4.10](4.10-view-cannot-be-read.md): A view failed with `53200` while its stored tables were rebuilt, and some could never be read
- [4.11](4.11-one-window-stops-all.md): One row, one ranking or one burst stopped the window time for the whole cluster
- [4.12](4.12-stored-table-fails-a-write.md): A stored table failed a write that would have succeeded without it
- [4.16](4.16-valid-view-cannot-be-read.md): Valid views could not be read, since Weir computed what PostgreSQL never reaches
- [8.7](8.7-overload-leaves-views-behind.md): An overload left the views behind
- [10.2](10.2-limit-keeps-the-wrong-rows.md)†: Merged lists came out of order, so a limit kept the wrong rows
- [10.3](10.3-maximum-of-a-null-group.md)†: A view's `min` or `max` was wrong for a group with NULL in a unique key
- [10.4](10.4-window-of-pairs-never-expires.md)†: Rows never left a window of time over a many-to-many join
- [10.9](10.9-next-maximum-has-another-spelling.md)†: The next `max` could have another spelling than its query gives
- [12.1](12.1-circular-view-kills-every-worker.md)†: A view that used itself killed every worker, and again after each restart
- [24.10](24.10-lagging-worker-prepares-no-keys.md) (**open**): A view's heavy keys are not prepared if its worker lags
- [25.1](25.1-ranking-stuck-after-a-burst.md): A ranking stays unreadable long after a burst of writes
- [25.2](25.2-nested-aggregate-scans-for-each-row.md) (**partly fixed**): Under an aggregate of aggregates, each written row scans a join
- [25.5](25.5-costly-keys-block-the-other-keys.md): Costly keys that nobody wants block a view's other heavy keys
- [25.6](25.6-restarted-owners-wait-for-the-voters.md): Restarted owners hang reads while the voters are down
- [25.7](25.7-truncated-key-waits-for-its-old-rows.md): A key that has been emptied waits for its old rows
- [25.8](25.8-overload-of-many-views-is-queued.md): An overload of many views is queued, not refused
- [25.9](25.9-restart-computes-keys-above-a-max.md): A restart computes saved keys above a `max` again
- [25.10](25.10-unread-count-of-sparse-ids.md) (**open**): An unread count of time-based ids reads every unread row
- [abandoned-keys-starve-other-views](new-abandoned-keys-starve-other-views.md)†: Heavy keys whose readers had left kept those of other views waiting
- [computed-key-gets-another-keys-error](new-computed-key-gets-another-keys-error.md): A read whose key is a costly expression gets another key's error
- [costly-index-fails-its-reads](new-costly-index-fails-its-reads.md)† (**partly fixed**): Reads got the internal error `XXW01` from an index that was too costly to compute
- [costly-storm-is-not-shed](new-costly-storm-is-not-shed.md)†: A storm of costly misses is not shed, and all of it times out
- [dropped-view-breaks-a-query](new-dropped-view-breaks-a-query.md)†: A query of tables failed for good once a view that served it was dropped
- [heavy-key-computed-while-its-owners-are-called-down](new-heavy-key-computed-while-its-owners-are-called-down.md): A heavy key is computed again while its owners are called down
- [one-view-fails-another](new-one-view-fails-another.md)†: A row that failed one view's expression failed another view
- [pause-of-a-rebuild-only-grew](new-pause-of-a-rebuild-only-grew.md): A table that was suspended every quarter of an hour came to be out of use for ten minutes of each
- [read-of-the-time-refilled-for-ever](new-read-of-the-time-refilled-for-ever.md): A slow read of a window was filled again for as long as the schema kept changing
- [stopped-read-strands-its-block](new-stopped-read-strands-its-block.md): A read that a rebuild had stopped went by the old table, and its block got `40001`
- [stored-maximum-of-a-new-column](new-stored-maximum-of-a-new-column.md): A view's `min` or `max` missed what its own block wrote to a new column
- [stored-row-passes-the-limit](new-stored-row-passes-the-limit.md): A stored table could have rows that are too large for a small worker
- [storm-on-a-max-never-warms](new-storm-on-a-max-never-warms.md)†: A crowd on a cold view with a `max` was never served, and the workers stayed busy after it had left
- [threshold-view-is-not-prepared](new-threshold-view-is-not-prepared.md): The groups past a threshold were neither kept nor prepared
- [tie-between-spellings](new-tie-between-spellings.md): A top-k over a materialized view kept `1.0` for one read and `1.00` for another
- [view-drops-rows-that-weir-refuses](new-view-drops-rows-that-weir-refuses.md)†: A view with a computed key left out a row for which Weir refuses that expression
- [view-misses-a-new-collation](new-view-misses-a-new-collation.md)†: A view that was built beside a change of collation kept the old one

## SQL: planning, expressions and types

- [1.1](1.1-with-limit-differs-between-writes.md): A `WITH` query with a `LIMIT` kept other rows for each write that named it
- [1.2](1.2-plain-view-limit-differs-between-statements.md): A plain view with a `LIMIT` had other rows in each statement
- [1.3](1.3-with-deletes-row-that-it-upserted.md): "Upsert these and delete the rest" deleted rows that it had upserted
- [1.4](1.4-with-delete-runs-after-insert.md): A `DELETE` in `WITH` ran after the `INSERT` that waited for it
- [2.11](2.11-row-subquery-torn.md): `SET (a, b) = (SELECT ... LIMIT 1)` stored parts of two rows
- [2.12](2.12-first-value-not-of-first-row.md): `first_value` was not of the row that `row_number` called 1
- [2.13](2.13-volatile-with-run-per-row.md): A volatile `WITH` query was run again for each outer row
- [2.14](2.14-lateral-calls-volatile-per-joined-row.md): In `LATERAL`, a volatile function was moved above a join
- [2.15](2.15-equal-rows-share-a-volatile-subquery.md): Equal outer rows shared one run of a volatile subquery
- [2.26](2.26-table-hidden-by-system-view.md): A table named like a system view was written, but never read
- [2.31](2.31-join-loses-order-of-array.md): A join lost the order of an array, a series or `VALUES`
- [2.34](2.34-small-differences-in-queries.md): Small differences from PostgreSQL in queries
- [2.35](2.35-small-differences-in-writes.md): Small differences from PostgreSQL in volatile calls and chains of writes
- [4.17](4.17-view-breaks-in-another-zone.md): A plain view worked in its maker's time zone, and failed in others
- [6.3](6.3-clauses-accepted-and-ignored.md): Clauses were accepted and ignored
- [10.5](10.5-partial-index-turns-errors-to-nulls.md)†: A partial index made its expression NULL where it should fail
- [10.6](10.6-volatile-function-called-once.md)†: A volatile function ran once for many rows, or for rows that did not reach it
- [10.7](10.7-view-calls-function-with-its-makers-path.md)†: A plain view called a function with its maker's `search_path`
- [10.8](10.8-rollup-mislabels-subtotals.md)†: `ROLLUP` mislabelled its subtotals
- [10.10](10.10-spread-rows-lose-their-order.md)†: Rewrites shuffled the rows of an array, `VALUES` or `UNION ALL`
- [10.13](10.13-domain-checks-differ.md)†: A domain was not checked in a record from JSON, and was checked twice in a cast
- [11.21](11.21-explain-panics-after-truncate.md)†: `EXPLAIN` made the planner panic after another session's `TRUNCATE`
- [19.3](19.3-merged-page-repeats-a-row.md): In a transaction, a page of a merged feed repeated a row
- [19.5](19.5-racing-plans-spell-a-group-differently.md): Racing plans gave rows twice if equal keys had two spellings
- [19.7](19.7-latest-per-group-through-an-old-view.md): The planner panicked at the latest row of each group, through a view that was older than the column
- [19.9](19.9-create-table-as-drops-a-domain.md): `CREATE TABLE AS` dropped a domain, and so its checks
- [K12](K12-hosts-compute-floats-differently.md)†: `sin`, `exp` and the like depended on the node
- [a-select-kept-other-rows-than-its-subquery](new-a-select-kept-other-rows-than-its-subquery.md): A `SELECT` with a `LIMIT` gave other rows than the same query in a `DELETE`
- [array-cast-skips-the-modifier](new-array-cast-skips-the-modifier.md): A cast from a string to an array skipped the modifier of its elements
- [binary-name-is-cut](new-binary-name-is-cut.md): A `name` or a `"char"` that was too long was cut, in the binary format too
- [bit-default-is-cut-short](new-bit-default-is-cut-short.md)†: A default of type `bit` or `bpchar` was cut to a length of one
- [collate-makes-a-literal-text](new-collate-makes-a-literal-text.md): `COLLATE` made a bare string `text`
- [collation-of-a-column](new-collation-of-a-column.md): `COLLATE "C"` on a column was forgotten
- [document-of-an-aliased-row](new-document-of-an-aliased-row.md): The document of a whole row had other keys than in PostgreSQL
- [domain-cuts-a-parameter](new-domain-cuts-a-parameter.md)†: `$1::d` cut a string to the length of its domain
- [domain-is-checked-after-not-null](new-domain-is-checked-after-not-null.md): A row that breaks a domain and a `NOT NULL` gets the other error
- [edges-of-words](new-edges-of-words.md): A pattern with `\y` took other text than PostgreSQL's, beyond ASCII
- [effects-refuse-what-worked](new-effects-refuse-what-worked.md): The checks of effects refused statements that had worked
- [execute-calls-a-replaced-function](new-execute-calls-a-replaced-function.md)†: The arguments of `EXECUTE` called a function that had been replaced
- [executor-panic-stops-its-node](new-executor-panic-stops-its-node.md)†: A panic in the executor stopped its node
- [filter-shields-too-little](new-filter-shields-too-little.md): `FILTER` did not shield all that its aggregate computes
- [foreign-key-of-unlike-types](new-foreign-key-of-unlike-types.md): A foreign key that PostgreSQL takes was refused as a mistake
- [function-default-bound-at-each-call](new-function-default-bound-at-each-call.md)†: The default of a function's parameter changed with labels and with the caller's path
- [gates-in-a-circle](new-gates-in-a-circle.md): Two gates waited for each other, and a `SELECT` killed its worker
- [groups-of-a-match](new-groups-of-a-match.md): The groups of a regular expression took their first alternative
- [guarded-subquery-is-quadratic](new-guarded-subquery-is-quadratic.md) (**partly fixed**): A guarded subquery within a correlated one is quadratic
- [index-forgets-its-cast](new-index-forgets-its-cast.md)†: A unique index on a cast that changes no value became one on the bare column
- [largest-limit-overflows](new-largest-limit-overflows.md)†: The largest `LIMIT` overflowed with an `OFFSET`
- [long-names-cut-otherwise](new-long-names-cut-otherwise.md): A long name of a constraint was not the one that PostgreSQL gives
- [materialized-and-offset-0-ignored](new-materialized-and-offset-0-ignored.md): `MATERIALIZED` and `OFFSET 0` were accepted and ignored
- [missing-view-blamed-on-a-read](new-missing-view-blamed-on-a-read.md): A read of the catalog got `42P01` for a view that it did not name
- [nested-trees-overflow-the-stack](new-nested-trees-overflow-the-stack.md)†: A `WITH RECURSIVE` of deep queries stopped its worker
- [order-through-outer-joins](new-order-through-outer-joins.md): Several outer joins lost the order of an array, a series or `VALUES`
- [ordered-distinct-regtype-is-refused](new-ordered-distinct-regtype-is-refused.md): An ordered `DISTINCT` aggregate of a `regtype` is refused
- [padded-reference-is-called-an-orphan](new-padded-reference-is-called-an-orphan.md)†: A reference with trailing spaces was said to break its foreign key
- [padding-of-an-array-lost](new-padding-of-an-array-lost.md): A window function or `nullif` dropped the padding of a `character` array
- [prepared-literal-changes-its-zone](new-prepared-literal-changes-its-zone.md)†: A prepared call read its literals in a later time zone
- [returning-no-columns](new-returning-no-columns.md)†: `RETURNING *` of a table with no columns got `XX000`
- [row-in-a-subplan-mixes-rows](new-row-in-a-subplan-mixes-rows.md)†: `(a, b) IN` mixed the rows of a subquery that draws or locks
- [sample-drawn-for-each-row](new-sample-drawn-for-each-row.md): A sample inside `EXISTS` or `LATERAL` was drawn again for each outer row
- [silent-differences](new-silent-differences.md)†: Some documented differences gave another result with no error
- [small-silences-of-the-tools](new-small-silences-of-the-tools.md)†: Three things that Weir should have said
- [test-splits-a-group](new-test-splits-a-group.md): A test that tells equal values apart split their group
- [update-evades-a-unique-index](new-update-evades-a-unique-index.md): An `UPDATE` could give two rows one key of a unique index, or lose one of them
- [using-compares-in-the-common-type](new-using-compares-in-the-common-type.md): A join with `USING` matched other rows than the same join with `ON`
- [values-keeps-a-star-whole](new-values-keeps-a-star-whole.md)†: `VALUES (t.*)` gave one column
- [view-names-an-enum-by-number](new-view-names-an-enum-by-number.md)†: In a view, `pg_typeof` of an enum was a number
- [volatile-call-by-a-unique-key](new-volatile-call-by-a-unique-key.md)†: A volatile function was refused where release 0.2 had answered rightly
- [widened-column-kills-every-worker](new-widened-column-kills-every-worker.md)†: After a column was widened, one row killed every worker for good
- [windows-shuffle-apart](new-windows-shuffle-apart.md): Two functions over one `ORDER BY random()` saw different orders

## Transactions, locks and sequences

- [2.1](2.1-commit-in-doubt-called-no-effect.md): A `COPY`, a `setval` or a redone `UPDATE` committed, and was answered `57P03`
- [2.22](2.22-setval-reads-stale-rows.md): `setval(..., max(id))` missed acknowledged rows, so ids repeated
- [2.23](2.23-dropped-sequence-starts-over.md): A dropped sequence started again at 1 in an open transaction
- [2.29](2.29-currval-of-another-row.md): `currval` in an `INSERT` of several rows was of another row
- [3.10](3.10-reader-holds-back-all-writers.md): A role that could only read a table held back its writers for as long as it liked
- [3.11](3.11-deaf-client-froze-a-row.md): A client that stopped reading froze a row for the others, beyond their timeouts
- [4.19](4.19-lock-timeout-ignored.md): `lock_timeout` was accepted and ignored
- [6.2](6.2-isolation-level-shown.md): A transaction said that it was `read committed`, and kept one snapshot
- [10.12](10.12-spare-sequence-values.md)†: Spare values of a sequence outlived their statement
- [11.2](11.2-cursor-loses-an-update.md)†: A cursor let a serializable transaction lose an update
- [11.3](11.3-batch-unlocks-before-its-writes.md)† (**partly fixed**): A batch released its advisory lock, and was then run again
- [11.5](11.5-skip-locked-leaves-orphans.md)†: A delete by SKIP LOCKED left orphans
- [11.6](11.6-write-skew-by-unrecorded-reads.md)†: Write skew through SKIP LOCKED or a held cursor
- [11.9](11.9-new-leader-gives-locks-away.md)†: A new leader gave away locks that their holder still believed in
- [11.10](11.10-batch-passes-a-key-share-lock.md)†: A batch replaced a row under FOR KEY SHARE
- [11.13](11.13-deadlock-is-never-found.md)†: A cycle of row locks was never found
- [11.15](11.15-ordered-locks-deadlock.md)†: ORDER BY id FOR UPDATE deadlocked
- [11.16](11.16-large-update-deadlocks.md)†: A large `UPDATE` in a transaction deadlocked with any write of its rows
- [11.17](11.17-read-committed-gets-40001.md)† (**partly fixed**): READ COMMITTED got 40001 after a large insert or an election
- [11.18](11.18-one-worker-locks-the-queue.md)† (**partly fixed**): One worker locked the whole queue
- [12.18](12.18-pipelined-write-cannot-take-a-lock.md)†: A pipelined write could not take an advisory lock
- [19.1](19.1-pipeline-reads-from-before-its-lock.md): A pipeline read from before its advisory lock
- [19.2](19.2-batch-misses-an-acknowledged-row.md): A batch that began with a view missed an acknowledged row
- [19.4](19.4-ids-drawn-before-the-lock.md): Ids and times were taken before the lock that orders them
- [19.8](19.8-cursor-gives-a-later-row.md): A `SKIP LOCKED` cursor gives a row from after its `DECLARE`
- [19.11](19.11-block-waits-by-its-last-timeout.md): A block that arrived whole waited by its last timeout
- [21.1](21.1-queue-for-a-row-stops-the-leader.md): A queue for one row stopped the leader
- [21.2](21.2-queue-for-a-table-freezes-the-workers.md): A queue for a table's lock froze the workers
- [21.3](21.3-elections-beside-many-locks.md): One election beside many locks set off dozens
- [21.12](21.12-member-of-many-roles.md): `pg_has_role` froze the worker of a member of many roles
- [21.12](21.12-unlocking-many-locks-freezes-the-worker.md): Releasing many advisory locks froze a worker
- [21.13](21.13-waiters-keep-the-holder-from-unlocking.md): Waiters kept an advisory lock's holder from unlocking
- [21.15](21.15-losers-all-run-again-at-once.md) (**partly fixed**): All the losers of a conflict ran again at once
- [batch-outlived-its-steps](new-batch-outlived-its-steps.md): A pipelined batch of reads got `57P03`, "the snapshot of this batch is too old", with no fault
- [batch-takes-its-locks-out-of-order](new-batch-takes-its-locks-out-of-order.md): A batch took an advisory lock before the row that it had updated
- [batch-with-ddl-starves](new-batch-with-ddl-starves.md)†: A batch with DDL starved beside one writer
- [batches-starve-on-one-row](new-batches-starve-on-one-row.md)†: Batches on one row waited for ever
- [conflict-blamed-on-a-migration](new-conflict-blamed-on-a-migration.md): A block that had lost to a rival was told of a change of the schema
- [conflicting-batch-called-unavailable](new-conflicting-batch-called-unavailable.md): A batch that cannot be run again after a conflict gets `57P03` in a healthy cluster
- [create-as-leaves-currval](new-create-as-leaves-currval.md)†: `CREATE TABLE AS` left `currval` behind
- [currval-in-returning-of-another-row](new-currval-in-returning-of-another-row.md): `currval` in `RETURNING` or `ON CONFLICT` could still be another row's
- [currval-saw-a-later-draw](new-currval-saw-a-later-draw.md): `currval` gave a value that its row drew later
- [cursor-gives-rows-out-of-order](new-cursor-gives-rows-out-of-order.md): A serializable `SKIP LOCKED` cursor gave rows out of their order
- [cursor-left-behind-by-a-move](new-cursor-left-behind-by-a-move.md): A transaction saw two states of a table, one through a cursor on a view that it had made
- [deferred-key-conflict-is-not-40001](new-deferred-key-conflict-is-not-40001.md): A block that lost a conflict at its deferred keys got `57P03`
- [down-worker-locks-by-a-stale-head](new-down-worker-locks-by-a-stale-head.md)†: An `INSERT` ran under another's `LOCK TABLE` after a cut of 3 s
- [drained-worker-given-up-at-once](new-drained-worker-given-up-at-once.md)†: A drained worker lost its sessions' locks after a short pause
- [draw-repeats-in-a-transaction](new-draw-repeats-in-a-transaction.md)†: `nextval` gave one value twice in a transaction
- [error-strands-a-rivals-writer](new-error-strands-a-rivals-writer.md): A block got `40001` for an error that it had rolled back, after a rival migration
- [for-update-gives-rows-that-its-with-wrote](new-for-update-gives-rows-that-its-with-wrote.md)†: `FOR UPDATE` gave rows that its own statement had changed or deleted
- [for-update-leaves-advisory-locks](new-for-update-leaves-advisory-locks.md): `FOR UPDATE` took advisory locks for rows that were never read
- [for-update-of-locks-nothing](new-for-update-of-locks-nothing.md)†: `FOR UPDATE OF` locked nothing beside a lateral join
- [idle-block-asks-too-late](new-idle-block-asks-too-late.md): A block that was idle for 10 s lost its snapshot while the schema kept changing
- [idle-tables-keep-the-history](new-idle-tables-keep-the-history.md): A short transaction on a busy table got `40001` with no rival
- [ids-reserved-under-a-lock](new-ids-reserved-under-a-lock.md): Ids that were reserved under a lock were given twice
- [last-value-runs-ahead](new-last-value-runs-ahead.md)†: A sequence showed a `last_value` that nobody had drawn
- [lastval-outlives-its-sequence](new-lastval-outlives-its-sequence.md): `lastval()` gave a value of a sequence that was gone
- [limit-leaves-locks-behind](new-limit-leaves-locks-behind.md)†: Some limits took advisory locks for rows that they dropped
- [line-outlasts-a-timeout](new-line-outlasts-a-timeout.md): A write in the line for a hot row outlasted its `statement_timeout`
- [load-passes-a-locked-parent](new-load-passes-a-locked-parent.md)†: A staged `COPY` added children to a row that was locked `FOR UPDATE`
- [locks-differ-from-postgresql](new-locks-differ-from-postgresql.md)†: Three waits differed from PostgreSQL's
- [lost-commit-hands-over-its-lock](new-lost-commit-hands-over-its-lock.md)†: A commit that was lost had already handed its lock over, and both holders committed
- [needless-move-fails-a-block](new-needless-move-fails-a-block.md): A block moved on when it need not have, and then missed a view or lost a conflict
- [orderly-stop-holds-up-writes](new-orderly-stop-holds-up-writes.md)†: Stopping a worker and then the leader holds up writes for 10 s
- [outage-fails-an-uncontended-writer](new-outage-fails-an-uncontended-writer.md) (no longer shows): A block with no rival got `40001` just after an outage of its shards
- [precedence-by-a-foreign-key](new-precedence-by-a-foreign-key.md): A role held back all writers of a table that it only reached by a foreign key
- [precedence-kept-by-losing](new-precedence-kept-by-losing.md): A role that lost on purpose held back writers for as long as it liked
- [read-only-block-made-writable](new-read-only-block-made-writable.md): A read-only transaction could be made writable after it had begun its work
- [read-only-made-writable](new-read-only-made-writable.md): A transaction that had read as `READ ONLY` could be made to write
- [read-write-after-a-constant](new-read-write-after-a-constant.md): A read-only block could be made writable after `SELECT 1`
- [reader-gets-40001-for-its-error](new-reader-gets-40001-for-its-error.md)†: A transaction that had only read got 40001 in place of its error
- [rerun-repeats-advisory-locks](new-rerun-repeats-advisory-locks.md)†: A query that waited for memory took or freed its advisory locks twice
- [restart-repeats-concurrent-draws](new-restart-repeats-concurrent-draws.md)†: Values drawn during an uncommitted `RESTART` were drawn again
- [revocation-names-no-worker](new-revocation-names-no-worker.md)†: A worker that pauses during an election loses its locks if another's lease has just ended
- [sequence-hides-its-own-restart](new-sequence-hides-its-own-restart.md)†: A transaction was shown a sequence's value from before its own `RESTART`
- [setval-misses-earlier-calls](new-setval-misses-earlier-calls.md)†: `setval` and `set_config` missed the calls before them
- [short-pop-stalls-producers](new-short-pop-stalls-producers.md)†: A serializable `SKIP LOCKED` that comes up short holds up its queue's producers
- [skip-locked-skips-a-free-row](new-skip-locked-skips-a-free-row.md)†: `SKIP LOCKED` passed over a row that nobody had locked
- [slow-write-asks-too-late](new-slow-write-asks-too-late.md): A write of 5 s was run ten times before its rivals were held back
- [slow-write-loses-to-forgotten-keys](new-slow-write-loses-to-forgotten-keys.md): A slow write never ended, though it had precedence and no true rival
- [slow-write-waits-for-itself](new-slow-write-waits-for-itself.md): A slow write of a few rows was held back by its own precedence
- [staged-copy-leaves-currval](new-staged-copy-leaves-currval.md)†: A staged `COPY` left `currval` and `lastval` as they were
- [table-lock-lapses-unnoticed](new-table-lock-lapses-unnoticed.md)†: A transaction committed after its lock on a table had been given away
- [table-lock-passes-a-rejoining-worker](new-table-lock-passes-a-rejoining-worker.md)†: `LOCK TABLE` passed the writers of a worker that had yet to rejoin
- [table-lock-passes-a-restarted-worker](new-table-lock-passes-a-restarted-worker.md)†: A worker that had just restarted wrote to a table that another had locked
- [two-draws-pass-a-restart](new-two-draws-pass-a-restart.md): `setval` and a foreign key's default missed a `RESTART` that was under way
- [unknown-write-lands-late](new-unknown-write-lands-late.md)†: A write that had ended in `40003` took effect after its client had checked
- [unread-lock-calls](new-unread-lock-calls.md): A lock whose result nothing read was not taken
- [values-from-before-a-holder-that-rolled-back](new-values-from-before-a-holder-that-rolled-back.md): A statement kept an id or a time from before its wait, if the row's holder rolled back
- [weak-locks-outlived-their-statements](new-weak-locks-outlived-their-statements.md): A transaction kept, or relied on, locks on relations that it should have given up

## Migrations and large writes

- [1.5](1.5-write-lost-across-a-rename.md): A write committed into a table or a column that had been renamed and copied, and was dropped with it
- [1.6](1.6-half-a-batch.md): A batch that was run again beside `ADD COLUMN` committed half of its statements
- [1.16](1.16-copy-dropped-rows.md): `COPY` succeeded having dropped or merged rows
- [2.3](2.3-timed-out-migration-called-no-effect.md): A migration that timed out was answered `57P03`, and was then published
- [2.5](2.5-copy-to-with-old-columns.md): `COPY TO` beside a migration exported wrong values, or killed the worker
- [2.6](2.6-literal-of-an-old-type.md): A literal kept the type that it had under a view that had just been replaced
- [2.7](2.7-check-added-over-a-bad-row.md): A `CHECK` was added over a row that breaks it
- [2.8](2.8-failed-migration-reported-complete.md): A migration that failed was reported complete
- [2.24](2.24-whole-row-view-misses-a-column.md): A view of whole rows missed a column that was added while it was made
- [2.25](2.25-constraint-changes-its-meaning.md): A change of a column silently weakened a constraint
- [2.30](2.30-alter-table-drops-what-it-adds.md): One `ALTER TABLE` dropped what it added
- [3.7](3.7-foreign-key-loses-its-index.md): Two drops left a foreign key with no index, and a `COMMIT` stopped the worker
- [4.1](4.1-returning-star-and-add-column.md): `INSERT ... RETURNING *` got `0A000` from a concurrent `ADD COLUMN`
- [4.2](4.2-migration-on-a-busy-table.md): Everyday migrations never committed on a busy table
- [4.5](4.5-failed-migration-fails-writers.md): A migration that failed, was pending or was Weir's own gave innocent writers 40001
- [4.6](4.6-migration-fails-a-valid-write.md): A completed migration failed writes that it had not made invalid
- [4.7](4.7-build-fails-open-transactions.md): A large build failed open transactions on other tables
- [4.8](4.8-build-stalls-writes.md): A build stopped all writes of its table for over ten seconds
- [4.13](4.13-starved-by-the-catalog.md): A large write or migration never committed while unrelated parts of the catalog kept changing
- [4.14](4.14-loads-starve-a-migration.md): Overlapping loads starved a migration
- [4.15](4.15-migration-deadlocks-with-writes.md): A migration deadlocked with the writes that waited for it
- [4.18](4.18-failed-migrations-use-up-columns.md): Failed migrations used up a table's 1,600 columns
- [10.1](10.1-dropped-index-loses-a-write.md)†: A `DROP INDEX` let a transaction overwrite an acknowledged write
- [10.11](10.11-check-changes-with-its-column.md)†: `ALTER COLUMN TYPE` changed what a check or a partial index meant
- [10.14](10.14-upsert-misses-its-partial-index.md)†: `ON CONFLICT ... WHERE` missed its partial index after a move or an upgrade
- [11.1](11.1-migration-loses-its-lock.md)†: A migration at `READ COMMITTED` lost its lock, and then a write
- [11.4](11.4-constraint-born-false.md)†: A migration at `READ COMMITTED` published a false constraint
- [11.7](11.7-staged-delete-passes-a-load.md)†: A staged `COPY` committed rows whose parents a staged `DELETE` had removed
- [11.8](11.8-rewrite-forgets-deferred-checks.md)†: A rewrite forgot its transaction's deferred checks
- [11.11](11.11-redo-by-an-old-label.md)†: The leader redid an update with an enum's old labels
- [11.12](11.12-turn-held-across-a-wait.md)†: Two sessions with DDL waited for ever
- [11.14](11.14-cycles-through-migrations.md)†: Cycles through a load, or through a migration's advisory lock, never ended
- [11.19](11.19-rewrite-stops-writers-early.md)†: One large `UPDATE` made a rewrite lock out writers for the rest of its copy
- [11.20](11.20-expression-index-waits-for-readers.md)† (**open**): An index on an expression copies its table, and waits for every reader
- [12.3](12.3-check-outlives-its-column.md)†: A check outlived its column, and `LIKE` then killed the worker
- [14.7](14.7-late-workers-scatter-the-convoys.md)† (**partly fixed**): A short pause scattered a backfill's shared scans
- [19.12](19.12-added-column-fails-a-pipeline.md): `ADD COLUMN` failed a valid insert of a pipeline
- [21.11](21.11-wide-indexes-stop-the-leader.md): One insert under very wide indexes stalled the leader
- [24.1](24.1-migration-vanishes.md): A migration vanished after its worker had restarted
- [24.2](24.2-end-of-a-backfill-stalls-writes.md) (**partly fixed**): The end of a backfill stalled all tables' writes
- [24.3](24.3-large-updates-undo-a-backfill.md): A large UPDATE in a transaction threw a finished backfill away
- [24.4](24.4-rewrite-locks-writers-out.md): A rewrite copied its table again with all writers locked out
- [24.5](24.5-rewrite-starts-again.md): A load of another table, a temporary view or a learned read started a rewrite again
- [24.6](24.6-bulk-work-stops-other-tables.md): A long default or a costly predicate stopped other tables
- [24.7](24.7-dropped-partial-index.md): A dropped partial index blocked its migration, or came back
- [24.8](24.8-small-copy-waits.md): A COPY of one row waited for a whole migration
- [24.9](24.9-new-child-table-gets-a-deadlock.md): A new child table got 40P01 during its parent's rewrite
- [24.11](24.11-long-key-stands-at-99-percent.md): The backfill of a long key stands at 99%
- [K20](K20-load-fails-its-writers.md)†: A transaction got `40001` if a staged `COPY` into its table ended
- [advisory-lock-beside-a-change-of-schema](new-advisory-lock-beside-a-change-of-schema.md): A block that waited for an advisory lock got `40001` beside unrelated DDL
- [backfill-hid-rows-from-pending-constraints](new-backfill-hid-rows-from-pending-constraints.md): A backfill hid new rows from its own migration's constraints
- [bystander-refused-for-a-copy](new-bystander-refused-for-a-copy.md): With any worker down, an everyday statement could fail open writers on the others
- [cancelled-migration-commits](new-cancelled-migration-commits.md): A migration that had stepped back ignored `weir_cancel_migration`
- [change-passes-a-worker-that-is-down](new-change-passes-a-worker-that-is-down.md) (**partly fixed**): A change failed the writers of a worker that was marked down, though it still served them
- [changes-of-one-table-deadlock](new-changes-of-one-table-deadlock.md): Changes of one table deadlock beside a staged load
- [closed-round-waits-for-its-own-queue](new-closed-round-waits-for-its-own-queue.md)†: A drain held all newcomers back for a transaction that it was itself holding back
- [commit-frees-locks-before-its-ddl](new-commit-frees-locks-before-its-ddl.md)†: `COMMIT` freed a transaction's locks before its DDL took effect
- [constraint-added-again-never-commits](new-constraint-added-again-never-commits.md): A block that dropped a constraint and added it again lost to any write of its table
- [constraint-fails-for-a-refused-row](new-constraint-fails-for-a-refused-row.md): A pending constraint fails for a row whose transaction is then refused
- [constraint-missed-after-a-move](new-constraint-missed-after-a-move.md): A transaction that had moved its snapshot on committed rows which broke a published constraint
- [copies-that-did-not-wait](new-copies-that-did-not-wait.md): Other ways to copy a column still left an open writer's value behind
- [copy-decodes-without-bounds](new-copy-decodes-without-bounds.md): A `COPY` ignored `statement_timeout` while it decoded, and counted a row only when it was whole
- [copy-forgot-a-removed-worker](new-copy-forgot-a-removed-worker.md): A writer on a worker that had been given up on missed the copy of its column, and committed
- [copy-forgotten-with-its-scaffolding](new-copy-forgotten-with-its-scaffolding.md): A silent writer's default was lost if what marked a copy was dropped before it committed
- [copy-taken-for-a-migration](new-copy-taken-for-a-migration.md): A `COPY` took the locks of its connection's last migration, and failed in a deadlock
- [copy-takes-a-stray-end-marker](new-copy-takes-a-stray-end-marker.md): `COPY` took a stray end marker for a full stop
- [ddl-outlives-its-advisory-lock](new-ddl-outlives-its-advisory-lock.md)†: DDL and `setval` took effect after their session's advisory lock had gone to another
- [default-lost-with-its-column](new-default-lost-with-its-column.md): What an open transaction put in a column missed that column's copy, and was dropped with it
- [drop-index-drops-a-constraint](new-drop-index-drops-a-constraint.md): `DROP INDEX` silently removed a `UNIQUE` constraint
- [dropped-constraint-still-holds](new-dropped-constraint-still-holds.md): A constraint that PostgreSQL's `DROP CONSTRAINT` removes went on refusing rows
- [filling-block-fails-its-first-try](new-filling-block-fails-its-first-try.md): A migration that fills a column failed its first try, and tools make no second
- [guarded-step-runs-twice](new-guarded-step-runs-twice.md): A step that was guarded by a look at the schema ran twice
- [identity-loses-its-sequence](new-identity-loses-its-sequence.md): `DROP SEQUENCE ... CASCADE` took an identity column's sequence
- [index-of-whole-rows](new-index-of-whole-rows.md): An index whose predicate takes the whole row missed a column that was added while it was made
- [key-deferred-by-its-old-name](new-key-deferred-by-its-old-name.md): `SET CONSTRAINTS` forgot a key that was then renamed
- [lagging-writer-passes-a-waiting-commit](new-lagging-writer-passes-a-waiting-commit.md): A write from a worker that lags defeated a commit that was waiting for a migration
- [large-ddl-outlasts-its-timeout](new-large-ddl-outlasts-its-timeout.md): DDL with thousands of constraints outlasted `statement_timeout`
- [late-action-fits-no-order](new-late-action-fits-no-order.md): A new foreign key deleted rows for an open transaction, where neither order of the two would have
- [late-closing-of-a-gate](new-late-closing-of-a-gate.md): A late request closed a gate that had been opened
- [late-locks-meet-a-deadlock](new-late-locks-meet-a-deadlock.md)† (**open**): A migration or a load gets `40P01` where PostgreSQL has no deadlock
- [late-opening-of-a-gate](new-late-opening-of-a-gate.md): A late request opened the gate of a later migration
- [load-of-a-parent-fails-its-childs-ddl](new-load-of-a-parent-fails-its-childs-ddl.md)† (**partly fixed**): A load of a parent failed a transaction that had altered its child
- [load-passes-its-waiters-earlier-locks](new-load-passes-its-waiters-earlier-locks.md)†: A staged `COPY` passed every lock of a session that was waiting for it
- [long-default-stops-a-copy](new-long-default-stops-a-copy.md): A `COPY` of short lines got `54000` if a default was long
- [long-numbers-in-later-indexes](new-long-numbers-in-later-indexes.md): The limit on long numbers did not bind the build of an index
- [look-is-dated-after-its-binding](new-look-is-dated-after-its-binding.md): A guarded step ran twice if its rival committed while its look was being bound
- [migrations-abort-each-other](new-migrations-abort-each-other.md)†: Three transactions that altered one table aborted each other in turn
- [move-meets-a-duplicate](new-move-meets-a-duplicate.md): A block could move on to a snapshot where its rows broke a key
- [nowait-waits-after-a-lost-migration](new-nowait-waits-after-a-lost-migration.md) (**open**): `NOWAIT` waits after a migration has lost a deadlock
- [old-default-after-set-default](new-old-default-after-set-default.md): After `SET DEFAULT` had returned, a row could still appear with the old default
- [old-default-at-a-waypoint](new-old-default-at-a-waypoint.md): A writer committed a replaced default, in a table that was newer than its snapshot
- [old-default-of-an-unknown-column](new-old-default-of-an-unknown-column.md): A missed writer committed the old default of a column that it did not know
- [old-query-after-its-replacement](new-old-query-after-its-replacement.md): A transaction could commit what it made of a view's old query after the replacement had returned
- [padding-after-widening](new-padding-after-widening.md): Making `text` of a `varchar` weakened a constraint that compares it with a `char`
- [parsed-statement-strands-a-rival](new-parsed-statement-strands-a-rival.md): A block got `40001` if a rival migration came between a statement's Parse and its run
- [passed-copy-is-called-malformed](new-passed-copy-is-called-malformed.md): A valid `COPY` was called malformed after a migration had passed its worker
- [pause-hides-a-deadlock](new-pause-hides-a-deadlock.md)†: After a pause of its worker, a migration's deadlock was never found
- [queued-load-kept-old-names](new-queued-load-kept-old-names.md): A staged `COPY` that had queued behind a rename got `40001`
- [queued-load-meets-a-narrower-column](new-queued-load-meets-a-narrower-column.md): A queued load failed when its column was made anew with a narrower type
- [read-only-reader-gets-40001](new-read-only-reader-gets-40001.md)†: A read-only transaction at `READ COMMITTED` got `40001` after a rewrite
- [real-read-as-two-types](new-real-read-as-two-types.md): A block read one value as `1.1` and then as `1.100000023841858`
- [redone-parent-leaves-an-orphan](new-redone-parent-leaves-an-orphan.md): A block could commit an orphan under a foreign key that was added while it was open
- [replaced-constraint-voids-locks](new-replaced-constraint-voids-locks.md)†: A unique constraint that was dropped and added again voided the locks on its keys
- [replay-runs-in-another-session](new-replay-runs-in-another-session.md): A migration repeated its first writes under later settings
- [retried-copy-passed-older-writers](new-retried-copy-passed-older-writers.md): The second try of a block that copies a column passed older writers
- [rewrite-changes-an-oid](new-rewrite-changes-an-oid.md)†: A rewrite changed its table's oid
- [rewrite-changes-the-oid-of-an-index](new-rewrite-changes-the-oid-of-an-index.md)†: A rewrite changed the oids of its table's indexes
- [rewrite-hides-a-table](new-rewrite-hides-a-table.md)†: After a rewrite, a plain role was told that the table did not exist
- [rewrite-starts-again-when-a-worker-returns](new-rewrite-starts-again-when-a-worker-returns.md) (**partly fixed**): A rewrite started again when the lowest-numbered worker returned
- [rollback-brings-back-a-duplicate](new-rollback-brings-back-a-duplicate.md): A rollback to a savepoint could bring back a duplicate under a unique key that the transaction had moved past
- [rolled-back-rewrite-fails-its-block](new-rolled-back-rewrite-fails-its-block.md): A block got `40001` after it had rolled back a rewrite
- [row-passes-its-limits-with-ddl](new-row-passes-its-limits-with-ddl.md): A block that made a table or a column could write rows of any size there
- [sequence-named-by-text](new-sequence-named-by-text.md): `DEFAULT nextval('s'::text)` followed a rename of the sequence
- [set-to-default-lost-across-a-rename](new-set-to-default-lost-across-a-rename.md): `SET c = DEFAULT` was lost across a rename of a column with no default
- [short-pause-fails-a-migration](new-short-pause-fails-a-migration.md)† (**partly fixed**): A short pause of its worker gave a migration `40001`
- [staged-row-too-large-to-delete](new-staged-row-too-large-to-delete.md): A staged `COPY` took a row that no transaction could delete
- [staged-update-fails-read-committed](new-staged-update-fails-read-committed.md)†: A staged `UPDATE` at `READ COMMITTED` got `40001` for an unrelated write
- [temporary-index-keeps-an-old-body](new-temporary-index-keeps-an-old-body.md)†: A temporary table's unique index went on by a function's old body
- [type-changed-twice](new-type-changed-twice.md)†: Two changes of a column's type both took effect
- [undone-constraint-fails-read-committed](new-undone-constraint-fails-read-committed.md)†: A constraint that was rolled back failed a transaction at `READ COMMITTED`
- [undone-truncate-fails-its-commit](new-undone-truncate-fails-its-commit.md): A `TRUNCATE` that was rolled back failed its transaction beside DDL
- [waiting-commit-loses-with-the-leader](new-waiting-commit-loses-with-the-leader.md): A commit that was waiting for a migration lost its rows when the leader changed
- [waiting-migration-ends-with-its-worker](new-waiting-migration-ends-with-its-worker.md): A migration that is waiting for open writers was undone if its worker dies
- [widening-with-using-refused](new-widening-with-using-refused.md): The widening that Django and Knex send was refused
- [write-by-a-name-that-had-gone](new-write-by-a-name-that-had-gone.md): A block that came to a table after its rename got `40001` for writing it
- [writers-that-a-copy-passed](new-writers-that-a-copy-passed.md): The copy of a column passed writers that PostgreSQL would have waited for
- [writes-that-a-rename-missed](new-writes-that-a-rename-missed.md): A value that a default or a foreign key wrote was lost across a rename

## Sessions and the client protocol

- [2.2](2.2-write-fails-after-its-commit.md): A write committed, and then failed for want of room to send its rows
- [2.19](2.19-batch-has-two-clocks.md): A pipelined batch had two values of `now()`
- [2.27](2.27-portal-read-too-late.md): A portal read as of its first Execute, and not its Bind
- [2.28](2.28-portals-ignored-savepoints.md): Portals gave rows that were rolled back, and were destroyed by an error in a later savepoint
- [2.32](2.32-copy-before-its-sync.md): A `COPY` committed before its Sync
- [2.36](2.36-small-differences-on-the-wire.md): Small things that a driver was given otherwise than by PostgreSQL
- [3.13](3.13-endless-refresh.md): Scanning, planning and refreshes in the background could not be cancelled
- [6.1](6.1-idle-time-counted.md): No driver's cursor could outlast `statement_timeout`
- [12.2](12.2-prepared-notify-kills-workers.md)†: A prepared `pg_notify` killed its worker after a migration
- [12.12](12.12-listening-again-loses-notifications.md)†: `UNLISTEN *; LISTEN jobs` lost notifications
- [12.13](12.13-pipelined-rows-outlive-their-commit.md)†: Pipelined writes ignored `ON COMMIT DELETE ROWS`
- [12.14](12.14-failed-statement-keeps-its-settings.md)†: A failed statement kept its `set_config`
- [12.15](12.15-session-calls-differ.md)†: Settings, `pg_notify` and `LISTEN` differed from PostgreSQL's
- [12.19](12.19-discarded-objects-still-block.md)†: Discarded temporary objects still blocked a `DROP`
- [12.20](12.20-rename-ends-a-watch.md)†: A rename ended a watch
- [12.21](12.21-cursors-in-batches-fail.md)†: `DECLARE`, `FETCH` and `DEALLOCATE ALL` failed in batches
- [16.6](16.6-cursor-gave-a-deleted-row.md): A cursor `FOR UPDATE` gave a row that its transaction had deleted
- [16.8](16.8-released-catalog-was-used.md): A prepared locking query panicked after twenty migrations
- [19.6](19.6-watch-goes-stale-in-silence.md): A watch went stale in silence
- [19.10](19.10-watch-ignores-its-sessions-settings.md): A watch ignored its session's `IntervalStyle` and staleness bound
- [23.11](23.11-as-of-at-startup-ignores-the-zone.md): `weir.as_of` in `PGOPTIONS` ignored the time zone of the database
- [23.14](23.14-statistics-omit-statements.md): `pg_stat_statements` omitted statements, and lumped long ones together
- [abandoned-statement-runs-late](new-abandoned-statement-runs-late.md)†: A paused worker ran a statement whose client had long gone
- [cancel-through-a-balancer](new-cancel-through-a-balancer.md): A cancel request did nothing at another worker
- [deep-compact-value-stops-a-worker](new-deep-compact-value-stops-a-worker.md): A deeply nested value in a compact `COPY` stopped the worker
- [described-before-bound](new-described-before-bound.md): A statement that was described before it was bound got `0A000` from a concurrent migration
- [described-twice-called-outdated](new-described-twice-called-outdated.md): A statement that was described along with its portal did not follow a migration
- [drivers-keep-outdated-statements](new-drivers-keep-outdated-statements.md): After `ADD COLUMN`, asyncpg got `0A000` for as long as its connection lasted
- [finished-portal-fails](new-finished-portal-fails.md): A portal that had given all its rows failed its transaction if it was asked for more
- [hidden-table-is-reached](new-hidden-table-is-reached.md): A session reached the table that its temporary table had hidden
- [idle-timeout-ends-a-stream](new-idle-timeout-ends-a-stream.md): The idle timeout ended a connection that fetched a result in parts
- [jdbc-cannot-call-a-function](new-jdbc-cannot-call-a-function.md)†: JDBC's `{? = call f(?)}` got `42883`
- [newer-settings-unknown](new-newer-settings-unknown.md): `SET transaction_timeout = 0` got `42704`
- [oid-reaches-anothers-sequence](new-oid-reaches-anothers-sequence.md)†: A function could name another session's temporary sequence
- [open-portal-lost-its-column](new-open-portal-lost-its-column.md): A portal that was said to be open failed at its first `FETCH`, for a column that had been renamed
- [pg-temp-first-makes-a-lasting-table](new-pg-temp-first-makes-a-lasting-table.md)†: With `pg_temp` first on the path, `CREATE TABLE` made a lasting table
- [prepared-by-a-stale-schema](new-prepared-by-a-stale-schema.md): A worker that had missed a migration prepared statements by the old types, and stored a rounded value
- [prepared-lock-changes-its-kind](new-prepared-lock-changes-its-kind.md)†: A prepared `FOR UPDATE` killed its worker once its relation was of another kind
- [prepared-rollback-is-refused](new-prepared-rollback-is-refused.md): A full worker refused pgjdbc's `COMMIT` and `ROLLBACK`
- [query-outlives-its-client](new-query-outlives-its-client.md)†: A query went on after its client had left
- [remote-apply-called-invalid](new-remote-apply-called-invalid.md): `synchronous_commit = remote_apply` was called an invalid value
- [replay-of-a-portal](new-replay-of-a-portal.md): A batch that was run again gave the rows of a finished portal twice
- [rerun-kept-parts-of-the-first-run](new-rerun-kept-parts-of-the-first-run.md): A batch that was run again kept the first run's notices, and hid its `PREPARE`
- [savepoints-fail-a-long-transaction](new-savepoints-fail-a-long-transaction.md) (**open**): Automatic savepoints fail a long transaction
- [set-config-changes-its-own-literals](new-set-config-changes-its-own-literals.md): `set_config` changed the literals and names of its own statement
- [skipped-close-takes-effect](new-skipped-close-takes-effect.md): A Close that its client took for skipped had closed its statement
- [skipped-parse-takes-effect](new-skipped-parse-takes-effect.md): A client ran an unnamed statement that it had been told was skipped
- [small-differences-of-roles-and-settings](new-small-differences-of-roles-and-settings.md): Small differences in settings, catalogs and privileges
- [statement-prepared-again-differs](new-statement-prepared-again-differs.md): An unnamed statement that was prepared again could mean something else
- [syntax-error-found-too-late](new-syntax-error-found-too-late.md): Statements ran though a long `INSERT` later in their text had a syntax error
- [watch-stops-the-clock](new-watch-stops-the-clock.md)†: A watch with `statement_timestamp()` kept the time at which it was made
- [watch-takes-another-column](new-watch-takes-another-column.md)†: A watch sent another column's values after its table was rebuilt

## Memory

- [3.1](3.1-write-into-many-indexes.md): One accepted write into a table with a dozen indexes took every worker to several times `--memory`
- [3.14](3.14-half-sent-message.md): A half-sent message took the room for all large ones
- [3.15](3.15-short-statement-takes-gigabytes.md): A short statement took gigabytes while it was bound
- [3.16](3.16-upkeep-unpacks-whole-rows.md): The upkeep of a view took a worker, or the leader, to several times its memory
- [3.17](3.17-old-catalogs.md): Prepared statements kept old catalogs, uncounted
- [3.18](3.18-failed-migrations-keep-whole-values.md): Failed migrations kept whole values in every node's state
- [3.19](3.19-unbounded-catalog.md): Nothing bounded the catalog
- [12.16](12.16-idle-listeners-end-the-others.md)†: Listeners that idled in transactions used up the memory for sessions
- [14.1](14.1-readers-of-cold-keys-pass-memory.md)†: Thirty reads of a cold view took a worker to eight times its memory
- [14.2](14.2-one-delete-swamps-a-worker.md)†: One `DELETE` beneath a warm view swamped a worker
- [14.5](14.5-fetched-lists-pass-memory.md)†: A fetch that was refused memory went on without it
- [14.6](14.6-nested-domain-casts-pass-memory.md)†: Nested casts to a domain took a worker past its memory
- [14.8](14.8-crowd-of-reads-gets-53200.md)†: Most of a crowd of small reads got `53200`
- [21.4](21.4-waiting-requests-overrun-the-leader.md): Requests that waited for locks took the leader past its memory
- [21.5](21.5-write-waits-for-memory-with-its-lock.md): A write waited for memory with its lock, for ever
- [21.6](21.6-many-indexes-of-one-row.md): 300 indexes of one long row killed every worker
- [21.7](21.7-keys-pass-memory.md): The keys of a write or a rewrite passed a worker's memory
- [21.8](21.8-waiting-statements-pass-memory.md): Statements that waited for a lock were counted against no memory
- [21.9](21.9-slow-watchers-pass-memory.md) (**open**): Slow watchers take a worker past its memory
- [21.10](21.10-catching-up-beside-many-sequences.md): A worker that caught up beside many sequences passed its memory
- [K14](K14-late-commits-pass-memory.md)†: Commits that had stopped waiting could pass `--memory`
- [commit-does-not-wait-for-memory](new-commit-does-not-wait-for-memory.md)† (**partly fixed**): A `COMMIT` with deferred checks did not wait for memory
- [copy-line-passes-memory](new-copy-line-passes-memory.md): A very long line of a `COPY` takes a small worker past `--memory` before it is refused
- [counting-held-up-ordinary-clients](new-counting-held-up-ordinary-clients.md): Counting what waits for a client refused or held up ordinary ones
- [crowd-of-commits-passes-memory](new-crowd-of-commits-passes-memory.md): A thousand commits at once took a small worker past `--memory`
- [crowd-of-statements-passes-memory](new-crowd-of-statements-passes-memory.md): A thousand statements at once took a small worker past `--memory`
- [crowd-reading-the-catalog-passes-memory](new-crowd-reading-the-catalog-passes-memory.md)† (**partly fixed**): Sessions that read the catalog at once took a worker to six times `--memory`
- [crowd-stops-other-roles](new-crowd-stops-other-roles.md): A crowd of statements stopped other roles, and open blocks
- [gaps-in-the-heap-pass-memory](new-gaps-in-the-heap-pass-memory.md): Minutes of mixed work took a small worker past `--memory`
- [join-fetches-past-memory](new-join-fetches-past-memory.md): Rows that joins fetch ahead took a small worker past `--memory`
- [large-row-passes-small-worker](new-large-row-passes-small-worker.md): Rows within the limit on a transaction took a small worker past `--memory`
- [large-rows-still-pass-memory](new-large-rows-still-pass-memory.md) (**open**): Rows of megabytes can still take a worker past `--memory`
- [large-write-passes-voters-memory](new-large-write-passes-voters-memory.md): A write within the limit on a transaction took voters past `--memory`
- [lock-lists-pass-the-leaders-memory](new-lock-lists-pass-the-leaders-memory.md)†: Readers of `pg_locks` took the leader to three times its `--memory`
- [many-backfills-pass-memory](new-many-backfills-pass-memory.md)†: Backfills of many tables at once passed `--memory`
- [named-window-copied-for-free](new-named-window-copied-for-free.md): A named window was copied for each use, at no charge
- [one-role-crowds-a-worker](new-one-role-crowds-a-worker.md)† (**open**): One role can take the memory that all statements share
- [own-rows-of-a-view-pass-memory](new-own-rows-of-a-view-pass-memory.md)†: A transaction's read of a view over its own rows took its worker to four times `--memory`
- [parse-copies-its-types](new-parse-copies-its-types.md): A Parse of several statements took gigabytes
- [parser-guess-misses](new-parser-guess-misses.md): Two texts still took far more memory to parse than was counted
- [parser-takes-gigabytes](new-parser-takes-gigabytes.md): A short `UPDATE` took gigabytes while it was parsed
- [portal-keeps-an-uncounted-statement](new-portal-keeps-an-uncounted-statement.md): Idle transactions kept their unnamed statements outside `--memory`
- [prepare-outlasts-its-timeout](new-prepare-outlasts-its-timeout.md): A long statement waited for room beyond `statement_timeout`
- [replies-were-not-counted](new-replies-were-not-counted.md): Pages, answers and statements that waited for a client were not counted
- [rollup-passes-memory](new-rollup-passes-memory.md)†: Nested casts under `ROLLUP` passed the memory limit
- [scans-take-too-many-threads](new-scans-take-too-many-threads.md): On a busy machine, scans took a worker of 128 MiB close to its limit, and the next sort past it
- [schemas-of-half-a-minute](new-schemas-of-half-a-minute.md): A store kept every schema of the last half minute, whatever its memory
- [small-read-shed-after-its-first-rows](new-small-read-shed-after-its-first-rows.md): A small read got `57P03` at once if memory was short after its first batch
- [thousands-of-scans-pass-memory](new-thousands-of-scans-pass-memory.md): Thousands of statements at once took a worker past `--memory`
- [wide-entries-pass-memory](new-wide-entries-pass-memory.md)†: A small `INSERT` beneath an unread view took a replica to six times `--memory`
- [wide-partner-passes-memory](new-wide-partner-passes-memory.md)†: One cold read of a join took a worker to six times `--memory`

## Roles and security

- [3.3](3.3-messages-too-long-to-send.md): A role with no grants aborted workers, by a long salt or a wide `COPY`
- [3.4](3.4-strangers-stop-nodes.md): A stranger with no certificate stopped nodes through the HTTP port
- [3.8](3.8-data-readable-by-all.md): A node's rows and verifiers could be read by every local user
- [3.9](3.9-access-outlived-revoke.md): `FETCH` and `COMMIT` went on after `REVOKE` or `DROP ROLE`, and so did a transaction on a worker that was cut off
- [12.4](12.4-owner-moves-superuser.md)†: The owner of a database moved a superuser to another one
- [12.5](12.5-own-view-reads-hidden-rows.md)†: Through a view of its own, a reader learned the rows that a granted view hides
- [12.6](12.6-watch-gets-another-tenants-rows.md)†: A watch was sent another tenant's rows
- [12.7](12.7-dropped-user-goes-on.md)†: A dropped user who had done `SET ROLE` went on reading, watching and writing
- [12.8](12.8-dropped-roles-view-passes-to-superuser.md)†: A dropped role's view had a superuser's rights
- [12.9](12.9-revoke-misses-open-transaction.md)†: Some rights outlasted `REVOKE` in an open transaction
- [12.10](12.10-former-owner-keeps-rights.md)†: A former owner kept its rights, and three statements needed too little
- [12.11](12.11-using-draws-from-any-sequence.md)†: `ALTER COLUMN ... USING nextval` used up anyone's sequence
- [12.17](12.17-temporary-objects-stop-migrations.md)†: Any role's temporary objects could fail others' migrations
- [15.6](15.6-dashboard-shows-passwords.md)†: The dashboard showed a password that had just been set
- [15.7](15.7-name-of-the-marker.md)†: Any role could stop backups, and lift the limit on the schema
- [23.6](23.6-the-past-undid-revocations.md): `weir.as_of` showed rows to roles that had lost them, or never had them
- [23.7](23.7-readers-test-fails-on-a-hidden-row.md): A reader's test made a view fail on a hidden row, and quote it
- [23.8](23.8-slow-log-has-verifiers-and-can-be-reset.md): A restore put password verifiers in the slow log, and a role could turn its own slow log off
- [23.9](23.9-hot-keys-of-a-closed-schema.md): A monitor saw the hot keys of a view in a schema that was closed to it
- [dashboard-read-by-another-site](new-dashboard-read-by-another-site.md): A web page could read the dashboard of a node on loopback
- [ddl-waives-rights](new-ddl-waives-rights.md)†: Any DDL in a transaction waived the rights that it had lacked before
- [dropped-role-loses-public](new-dropped-role-loses-public.md): A session whose role was dropped is told that tables do not exist
- [function-default-follows-its-owners-rights](new-function-default-follows-its-owners-rights.md)†: A function's default went by its owner's present rights
- [grants-conflict-by-role](new-grants-conflict-by-role.md)†: Transactions that granted to one role failed each other
- [http-password-outlives-its-role](new-http-password-outlives-its-role.md): An HTTP request got in by a password that had been changed while it waited
- [login-outlives-its-password](new-login-outlives-its-password.md): A login that had begun was let in after its role had been shut out
- [old-catalog-keeps-memberships](new-old-catalog-keeps-memberships.md)†: An open transaction went on using a membership that had been revoked
- [own-role-cannot-commit](new-own-role-cannot-commit.md)†: A transaction could not commit DDL that it ran as a role of its own making
- [quoted-body-borrows-the-owners-rights](new-quoted-body-borrows-the-owners-rights.md)†: A role read hidden tables through a function beneath a plain view
- [rewrite-loses-a-grant](new-rewrite-loses-a-grant.md)†: A committed `GRANT` vanished if a rewrite had waited for it
- [rights-that-postgresql-does-not-ask](new-rights-that-postgresql-does-not-ask.md)†: Four statements asked for rights that PostgreSQL does not
- [role-holds-up-every-migration](new-role-holds-up-every-migration.md): A role with no privileges but to write could hold up every change of the schema
- [snapshot-moved-past-a-revocation](new-snapshot-moved-past-a-revocation.md): A transaction moved its snapshot past a REVOKE that it had to come before, and not past a rebuild
- [suspended-fetch-outlives-a-revoke](new-suspended-fetch-outlives-a-revoke.md): The suspended portal of a `FETCH` gave the rest of its rows after a `REVOKE`
- [truncate-cascades-without-rights](new-truncate-cascades-without-rights.md)†: `TRUNCATE ... RESTART IDENTITY CASCADE` emptied others' tables

## Backups and dumps

- [1.13](1.13-late-step-of-a-restore.md): A late or second step of a restore emptied the tables, and it still said "Restored"
- [1.14](1.14-check-on-the-clock.md): A backup with a `CHECK` on the clock could not be restored
- [1.15](1.15-wide-row-in-a-load.md): A backup with a wide row and several indexes could not be restored
- [3.20](3.20-small-value-blocks-backups.md): One small value made every backup fail
- [15.1](15.1-odd-table-blocks-restore.md)†: One odd table made a whole backup unrestorable
- [15.9](15.9-timeout-or-upgrade-stops-backups.md)†: A stored timeout, or an upgrade, stopped backups
- [15.10](15.10-dump-does-not-load.md)†: A dump did not load, with a function over a view or a check in another zone
- [16.7](16.7-backup-to-a-url.md): `weir backup s3://bucket/x` succeeded, into a local folder named `s3:`
- [23.1](23.1-backup-under-a-raised-bound.md): Under a raised staleness bound, a backup in a partition lacked acknowledged writes
- [23.3](23.3-two-backups-to-one-place.md): Of two backups to one place, the loser deleted or replaced the winner's files
- [23.4](23.4-restored-table-differs-from-its-rows.md): `restore --table` left a column NULL, and stored values that a column forbids
- [23.5](23.5-restore-table-ignores-the-database.md): `restore --table` ignored the database in its URL
- [23.12](23.12-s3-backup-fails-for-one-request.md): One lost reply failed a backup to S3, and on a slow link none succeeded
- [added-arrays-block-backups](new-added-arrays-block-backups.md): Arrays as the defaults of added columns made every backup of a small cluster fail
- [added-column-blocks-backups](new-added-column-blocks-backups.md): An added column took a row past what can be sent, and every backup failed
- [backup-fails-for-a-stopped-worker](new-backup-fails-for-a-stopped-worker.md)†: A backup failed if one of its later workers was down
- [backup-gives-up-on-a-slow-store](new-backup-gives-up-on-a-slow-store.md)†: A backup failed if a shard was silent for 3 s
- [backup-lacks-upstream-commits](new-backup-lacks-upstream-commits.md): A backup lacked commits of the upstream, and did not say so
- [backup-waits-for-a-copy-that-cannot-come](new-backup-waits-for-a-copy-that-cannot-come.md) (**open**): No backup can be made while a table waits for a copy from an upstream that is down
- [backup-waits-for-a-paused-worker](new-backup-waits-for-a-paused-worker.md)†: A backup waited for ever for a paused worker
- [binary-regtype-stops-backups](new-binary-regtype-stops-backups.md): One binary `regtype` stopped every backup
- [commands-refused-verify-full](new-commands-refused-verify-full.md): `weir migrate`, `backup` and `restore` refused `sslmode=verify-full`
- [dump-beside-a-migration](new-dump-beside-a-migration.md)†: A dump had the old schema and a migration's new rows
- [dump-changes-literals](new-dump-changes-literals.md)†: A dump had old labels and shifted times
- [dump-forgets-a-restart](new-dump-forgets-a-restart.md)†: `pg_dump` forgot where a sequence was to restart
- [dump-of-functions-does-not-load](new-dump-of-functions-does-not-load.md)†: Dumps of functions did not load
- [image-keeps-its-old-format](new-image-keeps-its-old-format.md)†: A backup's schema had new fields under the old number
- [largest-row-not-restored](new-largest-row-not-restored.md): The largest row that small nodes accepted could not be restored into nodes of that size
- [long-array-not-restored](new-long-array-not-restored.md): A row with a very long array could not be restored into nodes of the same size
- [partial-backup-succeeds](new-partial-backup-succeeds.md)†: A backup that left a table out reported success
- [recipe-for-one-table-omits-defaults](new-recipe-for-one-table-omits-defaults.md): The recipe for restoring one table gave NULL for a column that was newer than the backup
- [regtype-stops-backups](new-regtype-stops-backups.md)†: One `regtype` value stopped every backup
- [restore-finds-its-own-load](new-restore-finds-its-own-load.md): A restore that was run again at once said "the cluster is busy"
- [restore-gives-up-at-its-start](new-restore-gives-up-at-its-start.md): A restore gave up at a `57P03` in its first queries
- [restore-gives-up-on-a-line](new-restore-gives-up-on-a-line.md): A restore or a backup of the longest arrays gave up when memory was short for a moment
- [restore-has-no-room-for-a-check](new-restore-has-no-room-for-a-check.md): A restore had no room to compute a `CHECK` or an index's condition that a row had passed
- [restore-obeys-the-sources-rate](new-restore-obeys-the-sources-rate.md) (**open**): A restore is held to its source's `max_backfill_rate`
- [rolling-restart-fails-a-backup](new-rolling-restart-fails-a-backup.md): A rolling restart of the other workers failed a backup
- [row-of-escapes-not-restored](new-row-of-escapes-not-restored.md): A backup with a large row of escapes could not be restored into nodes of the same size

## `weir migrate`

- [2.33](2.33-migrate-without-commit.md): `weir migrate` could succeed with nothing applied
- [15.2](15.2-migrate-resumes-without-its-session.md)†: A resumed `weir migrate` deleted a real table's rows
- [15.3](15.3-migrate-runs-a-change-twice.md)†: `weir migrate` ran an `UPDATE` twice
- [16.5](16.5-resumed-migrate-skipped-queries.md): A resumed `weir migrate` skipped its last queries, and exited with 0
- [23.10](23.10-migrate-converted-a-copy-twice.md): `weir migrate --encoding` garbled a `COPY` that named its encoding
- [23.13](23.13-migrate-split-files-by-lines.md): `weir migrate` refused long files and some `COPY`s, and panicked at an empty one
- [migrate-loads-twice](new-migrate-loads-twice.md)†: `weir migrate` sent a large `COPY` twice, and shifted its serial numbers
- [migrate-refuses-a-file-that-it-has-run](new-migrate-refuses-a-file-that-it-has-run.md): `weir migrate` refused a file that it had run to its end
- [migrate-repeats-a-function](new-migrate-repeats-a-function.md)†: `weir migrate` ran a `SELECT` of a function again, although it changed a sequence
- [migrate-sends-a-large-copy-twice](new-migrate-sends-a-large-copy-twice.md)†: `weir migrate` sent a large `COPY` twice
- [migrate-skips-a-hidden-change](new-migrate-skips-a-hidden-change.md): `weir migrate` can skip a query that changes something
- [migrate-trial-keeps-set-local](new-migrate-trial-keeps-set-local.md): `weir migrate` refused a read that was added after a `SET LOCAL`

## Upgrades

- [15.4](15.4-upgrade-forgets-collate-c.md)†: The upgrade from 0.1 forgot `COLLATE "C"`
- [backup-fails-on-a-worker-of-0.2](new-backup-fails-on-a-worker-of-0.2.md): `weir backup` failed on a worker of 0.2
- [false-constraints-survive-the-upgrade](new-false-constraints-survive-the-upgrade.md)†: False constraints survived the upgrade, and their backups did not restore
- [old-check-refuses-new-rows](new-old-check-refuses-new-rows.md): After an upgrade, `CHECK (y = log10(x))` refused rows
- [old-log-replayed-differently](new-old-log-replayed-differently.md): Nodes took the folders of `1892965`, and then disagreed about the placement
- [restarted-worker-forgets-the-format](new-restarted-worker-forgets-the-format.md): A restarted worker forgot that its cluster had format 3
- [same-function-cannot-be-replaced](new-same-function-cannot-be-replaced.md): After an upgrade, a function could not be replaced by its own text
- [unconvertible-table-is-never-compared](new-unconvertible-table-is-never-compared.md)†: After the upgrade, a followed table with a value that its new type refuses was never compared
- [unverified-rows-mislead-a-query](new-unverified-rows-mislead-a-query.md)†: What 0.2 left wrong misled queries until it had been verified
- [upgrade-empties-followed-tables](new-upgrade-empties-followed-tables.md)†: The upgrade from 0.2 emptied followed tables before it had a new copy
- [upgrade-loses-serials-at-the-cutover](new-upgrade-loses-serials-at-the-cutover.md)†: After an upgrade, a cutover without the upstream kept no serial
- [upgraded-views-keep-wrong-plans](new-upgraded-views-keep-wrong-plans.md)†: Views of 0.2 kept their wrong plans after the upgrade

## Following PostgreSQL

- [13.1](13.1-cutover-beside-a-failing-applier.md)†: The cutover went without a live upstream's last commits
- [13.2](13.2-value-lands-in-another-column.md)†: Values landed in another column, or under another label
- [13.3](13.3-backlog-loses-a-default.md)†: Rows in a backlog got NULL for a new column's default
- [13.4](13.4-moved-table-loses-writes.md)†: A table that left its published schema for a moment lost the writes in between
- [13.5](13.5-sslmode-is-ignored.md)†: Connection strings that asked for TLS connected without it
- [13.6](13.6-copy-deadlocks-the-upstream.md)†: `ALTER TABLE` during a copy deadlocked the upstream
- [13.7](13.7-upstream-commits-hang.md)†: The upstream's commits hung under `synchronous_standby_names = '*'`
- [13.8](13.8-citext-becomes-text.md)†: `citext` and caseless collations became plain text
- [13.9](13.9-cutover-loses-constraints.md)†: The cutover dropped constraints and unique indexes
- [13.10](13.10-sequences-start-again.md)†: After the cutover, sequences started at 1 again or were missing
- [13.11](13.11-generated-column-differs.md)†: Generated columns got other values than the upstream's
- [13.12](13.12-two-publications-keep-deleted-rows.md)†: Under two publications, deleted rows stayed
- [13.13](13.13-undone-migration-stays.md)†: An upstream was put back to undo a migration, and Weir kept its values
- [13.14](13.14-origin-time-passes-for-freshness.md)†: A replication origin's clock made a backlog pass for fresh
- [13.15](13.15-one-byte-stops-everything.md)†: Anything that the slot could not decode stopped all tables for good
- [13.16](13.16-renamed-table-never-returns.md)†: A table never returned after a rename, a swap of names, or a change of an enum
- [13.17](13.17-upstream-updates-fail.md)†: The upstream's own updates failed on a new partition, or while a key was replaced
- [13.18](13.18-upstream-certificates-are-refused.md)†: Setups of TLS that libpq takes were refused
- [13.19](13.19-replaced-table-is-missing.md)†: A table that was renamed and made again was missing for a second
- [16.3](16.3-followed-text-sorts-differently.md): Followed text sorted differently, with no error
- [16.4](16.4-cutover-dropped-triggers.md): A cutover dropped triggers and row policies with only a warning
- [16.9](16.9-cutover-changed-the-isolation-level.md): A cutover changed the default isolation level
- [16.10](16.10-unreadable-follower-was-healthy.md): A follower whose tables could not be read was healthy
- [22.1](22.1-cutover-read-another-server.md): A cutover read a server that Weir did not follow
- [22.2](22.2-follower-returned-to-the-old-primary.md): A restart took a follower back to the old primary
- [22.3](22.3-cutover-left-data-behind.md): A cutover left large objects and extensions' tables behind
- [22.4](22.4-cutover-resumed-a-cascade.md): A cutover switched on a cascade that the upstream had suspended
- [22.5](22.5-replaced-row-stayed-missing.md): A row that 0.3 had replaced stayed missing
- [22.6](22.6-pipelined-read-misses-upstream-commits.md): A pipelined strict read lacked a commit of the upstream
- [22.7](22.7-after-lsn-was-met-too-soon.md): `weir.after_lsn` passed a migration, or was met by an old timeline
- [22.8](22.8-follower-ignored-row-security.md): A follower ignored row security
- [22.9](22.9-up-ignored-new-options.md): A resumed `weir up --follow` ignored its options
- [22.10](22.10-follower-had-other-settings.md): A follower had another time zone and search path
- [22.11](22.11-cutover-checks-went-by-utc.md): A cutover bound checks in UTC, and dropped the server's own settings
- [22.12](22.12-sequence-went-by-its-rows.md): After a cutover a sequence gave used ids again, or jumped to a reserved one
- [22.13](22.13-text-had-other-bytes-and-cases.md) (**partly fixed**): Text from another encoding had other lengths and hashes, and two letters other cases
- [22.14](22.14-new-column-lost-the-collation.md): After a cutover, a new or widened column sorted by code point
- [22.15](22.15-keyless-change-was-quadratic.md): One change of a table with no key took quadratic time and unbounded memory
- [22.16](22.16-copy-waited-in-silence.md) (**partly fixed**): A copy waited for an idle transaction, and nothing said so
- [22.17](22.17-column-under-a-view-stopped-tables.md): Replacing or dropping a column under a view stopped its table, or another
- [22.18](22.18-strict-read-binds-to-the-old-schema.md): A strict read was bound to the upstream's old schema
- [22.19](22.19-notes-filled-the-schema.md): Weir's own notes filled the schema at 640 followed tables
- [23.2](23.2-backup-omitted-an-unmade-table.md): A backup omitted a followed table that had stopped before it was made
- [K31](K31-following-can-harm-the-upstream.md)† (**partly fixed**): Following can harm the upstream
- [attached-table-replays-its-past](new-attached-table-replays-its-past.md)†: A new partition's past was applied to its table
- [busy-table-is-published-with-its-key](new-busy-table-is-published-with-its-key.md)†: A busy table was published without `REPLICA IDENTITY FULL`
- [cancelled-migration-costs-the-cutover-its-keys](new-cancelled-migration-costs-the-cutover-its-keys.md)†: A cutover whose migrations were cancelled went on without its keys
- [cancelled-stream-drops-the-slot](new-cancelled-stream-drops-the-slot.md)†: A stream that was cancelled twice cost its slot, and all tables were copied again
- [cancelled-subscription-keeps-tables](new-cancelled-subscription-keeps-tables.md)†: A cancelled `CREATE SUBSCRIPTION` kept some of its tables
- [citext-goes-by-other-cases](new-citext-goes-by-other-cases.md): A follower compared `citext` by other cases than its upstream
- [crash-in-cutover-drops-every-table](new-crash-in-cutover-drops-every-table.md)†: A crash during the cutover dropped every followed table
- [crash-in-cutover-leaves-full-identity](new-crash-in-cutover-leaves-full-identity.md)†: A crash in the cutover left the upstream's tables with `REPLICA IDENTITY FULL`
- [cutover-changes-a-row-comparison](new-cutover-changes-a-row-comparison.md)†: The cutover changed the collation of a comparison of rows
- [cutover-ignores-an-operator-class](new-cutover-ignores-an-operator-class.md)†: The cutover ignored an operator class
- [cutover-misses-domains-and-partitions](new-cutover-misses-domains-and-partitions.md)†: The cutover silently loses a domain's newest rules, and what only a partition has
- [cutover-only-warns-of-not-null](new-cutover-only-warns-of-not-null.md)†: The cutover dropped a domain's `NOT NULL` with only a warning
- [cutover-undoes-the-owners-replica-identity](new-cutover-undoes-the-owners-replica-identity.md)†: The cutover took away a `REPLICA IDENTITY FULL` that the upstream's owner had set
- [deferrable-key-stops-its-table](new-deferrable-key-stops-its-table.md): A table stopped if its key was replaced by a deferrable one of that name
- [each-write-copies-a-generated-table](new-each-write-copies-a-generated-table.md): Each write copies a generated table
- [empty-partition-copies-its-table](new-empty-partition-copies-its-table.md)†: A new, empty partition has its whole table copied again
- [enum-name-begins-another](new-enum-name-begins-another.md): A table stopped if the name of one enum began another's
- [event-trigger-is-cubic-in-partitions](new-event-trigger-is-cubic-in-partitions.md)†: Weir's event trigger kept a partitioned table locked for minutes
- [event-trigger-slows-large-migrations](new-event-trigger-slows-large-migrations.md)†: Weir's event trigger made a migration of many tables quadratic
- [faults-of-random-ddl](new-faults-of-random-ddl.md)†: Three faults that random changes of the schema found
- [followed-array-loses-its-type](new-followed-array-loses-its-type.md)†: A followed array of a domain over `citext` becomes text
- [followed-reg-column-keeps-an-old-name](new-followed-reg-column-keeps-an-old-name.md)†: A followed `regtype`, `regproc` or `regnamespace` kept a renamed object's old name
- [following-needs-logical-messages](new-following-needs-logical-messages.md)†: A role that could not call `pg_logical_emit_message` followed nothing
- [full-disk-keeps-the-upstreams-log](new-full-disk-keeps-the-upstreams-log.md)†: Weir's full disk made the upstream keep its log
- [generated-value-depends-on-the-writers-setting](new-generated-value-depends-on-the-writers-setting.md): Generated value depends on the writers setting
- [locked-table-undoes-the-event-trigger](new-locked-table-undoes-the-event-trigger.md): Locked table undoes the event trigger
- [migration-leaves-the-digest-alone](new-migration-leaves-the-digest-alone.md)†: A migration at the upstream could go unnoticed
- [new-column-changes-its-type](new-new-column-changes-its-type.md)†: A followed column kept the text of a type that it had for a moment
- [new-partition-lends-its-default](new-new-partition-lends-its-default.md)†: A new partition lent its default to the rows of the others
- [odd-default-stops-every-table](new-odd-default-stops-every-table.md)†: One default that could not be converted to UTF-8 stopped all followed tables
- [one-setting-refused-every-read](new-one-setting-refused-every-read.md): One setting of the upstream had a follower refuse every read
- [other-publication-shifts-columns](new-other-publication-shifts-columns.md)†: Another table's publication shifted a table's columns
- [queue-for-a-table-of-another-owner](new-queue-for-a-table-of-another-owner.md): Weir kept queuing for a table that it could not publish
- [reader-of-a-followed-table-gets-40001](new-reader-of-a-followed-table-gets-40001.md): A transaction that only read got `40001` at a followed table
- [reconnection-waits-for-a-hung-upstream](new-reconnection-waits-for-a-hung-upstream.md)†: A new connection string waited for the old server
- [renamed-label-hangs-its-table](new-renamed-label-hangs-its-table.md)†: A renamed label left its table unreadable
- [replay-lsn-passed-a-migration](new-replay-lsn-passed-a-migration.md): `pg_last_wal_replay_lsn()` passed a migration that Weir had not applied
- [replica-identity-is-not-given-back](new-replica-identity-is-not-given-back.md)†: The upstream refused updates for good once an identity index had been renamed
- [restored-upstream-passed-for-a-lost-slot](new-restored-upstream-passed-for-a-lost-slot.md): A restored upstream passed for one that had lost its slot
- [root-published-for-a-moment](new-root-published-for-a-moment.md)†: A followed partition lost writes while its root was published for a moment
- [same-expression-stops-a-partitioned-table](new-same-expression-stops-a-partitioned-table.md): Same expression stops a partitioned table
- [second-host-stopped-a-worker-of-0-3](new-second-host-stopped-a-worker-of-0-3.md): A second host stopped a follower that went back to 0.3
- [spare-index-after-upstream-migrations](new-spare-index-after-upstream-migrations.md) (**open**): A spare index is left on a followed table
- [stalled-upstream-fails-local-transactions](new-stalled-upstream-fails-local-transactions.md): A stalled upstream timed out transactions that did not need it
- [steady-ddl-stops-following](new-steady-ddl-stops-following.md)†: Steady changes of the upstream's schema stopped all following
- [streamed-generated-values-differ](new-streamed-generated-values-differ.md)†: Streamed rows got other generated values than the upstream's
- [table-that-is-always-read-is-never-followed](new-table-that-is-always-read-is-never-followed.md) (**partly fixed**): Table that is always read is never followed
- [transaction-sees-two-prefixes](new-transaction-sees-two-prefixes.md)†: A transaction saw two prefixes of the upstream's commits
- [uncomparable-table-stops-all-reads](new-uncomparable-table-stops-all-reads.md): One table that could not be compared stopped all reads of its subscription
- [unfinished-primary-key-loses-rows](new-unfinished-primary-key-loses-rows.md)†: A partitioned table lost rows under a primary key that was not yet valid
- [up-fails-after-the-cutover](new-up-fails-after-the-cutover.md)†: `weir up --follow` did not start after the cutover
- [update-of-large-rows-stops-following](new-update-of-large-rows-stops-following.md)†: An update of short rows and then of long ones stopped all following
- [upstream-on-an-old-disk](new-upstream-on-an-old-disk.md): An upstream that comes back on an old disk is not always noticed
- [whole-row-view-stops-its-table](new-whole-row-view-stops-its-table.md)†: A view of whole rows stops its followed table at `ADD COLUMN`

## Tests, the build and the example

- [example-ordered-by-serial](new-example-ordered-by-serial.md): The example site could show a reply before the comment that it answered
- [last-reading-outlasts-the-simulator](new-last-reading-outlasts-the-simulator.md) (no longer shows): One seed of the simulator did not end its last reading in time
- [outage-taken-for-a-rival](new-outage-taken-for-a-rival.md): The checker blamed a migration for a `40001` that an outage had caused
- [simulated-crashes-do-not-replay](new-simulated-crashes-do-not-replay.md): The simulations of the log and the store ran differently each time
- [two-copies-of-xxhash](new-two-copies-of-xxhash.md): `weir` linked or not, by the order of its imports

## Scripts

[history-3100702.txt](history-3100702.txt) and [history-3200201.txt](history-3200201.txt) are histories that the fuzzer found, for `weir-fuzzer --replay`.
