# A folder is one replica

**Problem.** A worker was known by its address. A folder that was started elsewhere joined as a new member, was given shards that it already had, and reported them durable at once.
The controller then removed the old member's replicas, which were the same files. [After one more crash, some shards were deleted everywhere](bugs/16.1-moved-workers-delete-their-shards.md).

## Options

None of the first three was built.

| | Why not |
|---|---|
| Refuse a folder at any address but its first | It ends the loss, and leaves a cluster under a scheduler with no way to restart. It is what happens until format 4 |
| Put a random id in every message that names a worker, and an incarnation in every commit and lease | Reports, leases, strong locks, migrations and the memberships all go by address, and three of those are stored. Each would need a second form beside that of 0.3 |
| Keep the first address as a name, and give each endpoint a table from names to addresses | A copy and its original then have one name. Either could end the other's lease or abort its migrations, so both need a gate that holds the whole worker back. And a voter without a log has no table |
| **An address has two parts, `id@location`** | Chosen |

## The design

A worker's id is its first location, so the address of one that has never moved has the bytes that it always had. The store records the id in the batch that has its first shards.

- **What a folder holds goes by id.** The placement has one member for each id, and the store takes and drops shards by the id alone. So an entry means the same when it is replayed at another address.
- **Everything else goes by the whole address.** A process that has a member's id at another location is no member. That state already existed, for a worker that is removed while it is cut off.
  Its reports are ignored, no call for the member reaches it, it has no jobs, and its lease is its own. Its commits are checked like any other's, so they need not be refused. The location does the work of an incarnation, since two processes cannot have one.
- **A member moves** once it has been silent at its old address, and marked down for a second. A process that is still there then knows that it is down, or has no fresh proof, so a migration need not wait for it.
- **An empty folder** asks the leader which member has its location, before it does anything else. If none has, and the location is another member's id, it gets a random id.
- **A member whose location another takes** is listed as `formerly HOST:PORT`, so that a location names one member at most.

The id is in the store, and not in a file beside it, because it is then durable together with the shards, and a store that is set aside takes it along. The price is that a store which has never been flushed has no id. It has saved no shard either.

## What was wrong at first

- **A moved member stayed introduced.** With all workers cut off from the voters, one copy on the voters' side could then complete a migration while the roll still answered under a raised bound.
  Treating it as a member that has returned is safe, but after all have moved none can introduce the others, and DDL would wait for an hour. So a moved member is also introduced once over half of the members have heard of the move.
  That fails only if most workers are copied, and all the originals run on without the log.
- **A lookup kept a replica's address** for as long as it waited, and so failed although the worker was back. Seed 15 of `--faults move-workers,crash,lose-all-power` found that. Mending it took the outage after all workers move from 3.8 s to 3.2 s, in the simulator.
- **Any voter told an empty folder who it was.** One on an old or empty disk knew nothing of a swap, and gave it the id of a running worker, so it was kept out as a copy for good. An independent test found that.
  Now only the leader answers, and until there is one the worker tells the voters just that an empty folder is at its location. If every voter is blank and no worker with shards speaks, it still takes its location for its id.
- **A store of 0.3 saved its id at its next flush,** up to 15 s after the format had been raised. The same test moved workers in that time. The store now flushes at once, and the worker does not say that it knows format 4 until then.
- **Comparing addresses by id alone** would have needed fewer edits. It has the third option's fault: a copy takes itself for the member.

## Before format 4

A leader of 0.3 would take `id@location` for a new member. So a moved worker follows the log, but sends no report until the format is 4. A store of 0.3 opens only where a member has its shards.
A worker that still runs 0.3 cannot be stopped from moving, but an upgraded leader lets no worker join that reports shards.

## Cost

All workers that restart at new addresses serve after 3.2 s (`simulate 0..4 --scene workers-move-and-return`), of which 2.5 s are the two waits. The locks of a process that has moved last until its lease ends, which is 10 s, where a restart in place frees them at once.
A worker with an empty folder serves nothing until the log has a leader.
