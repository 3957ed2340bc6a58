# Row locks, and READ COMMITTED

**The problem.** No row was ever locked. `FOR UPDATE` excluded nobody, so a queue of jobs ran jobs twice unless its workers retried, and everyday transactions got `40001` up to six times in seven,
where PostgreSQL at `READ COMMITTED` fails none. Two mechanisms had grown up to limit the damage, [precedence](precedence.md) and reservations, and each was half of a lock table.

## Options

| | Why not |
|---|---|
| Locks in the log | An fsync for each, and from 44 workers on an entry comes only every 10 ms. A hot row would get under 100 transactions a second |
| Locks at each row's replicas | Three copies to agree, deadlocks across nodes, and the leader would have to ask them about every autocommit write |
| Wound-wait | It aborts transactions that PostgreSQL commits |
| **One table in the leader's memory** | Chosen. The leader already sees every write, by the same tokens |

These were argued, and only the last was built.

## The design

- **Run first, then lock.** A statement runs on its snapshot, and asks for all its rows and keys in one request. The grant says whether they have changed. If so, the statement is undone and run again with its locks held. Without contention that is one round trip for each statement, however many rows it has.
- **Safety stays in the log.** A serializable commit lists its reads, and is checked as if there were no locks. A commit that relies on locks is refused unless this leader has them.
- **A lock is released when its commit is proposed,** not when that is durable. The next holder is told which position to read from.
- **Autocommit writes take no lock** unless they find one in their way, so the leader's serial work for them is a probe.
- **`READ COMMITTED` is the same machinery with fewer reads.** It keeps only those that its locks stand for, so nothing stops it from being refreshed before each statement.
- **A worker has one lease** of 10 s for all its sessions. A new leader [waits](locks-after-an-election.md) while workers reclaim their locks. Before a lock may be ignored, an entry revokes it, so no later leader gives it back.
- **Precedence became read locks** in the same table, with a term.

`commit/tests/locks` has transcripts of the protocol. `weir/tests/sessions/locks` plays interleaved sessions on Weir and on PostgreSQL, and compares the outcomes.

## What was wrong at first

An independent audit, with scripts that it also ran on PostgreSQL, found that an advisory lock whose result was unused was pruned from the plan, that `FOR UPDATE` did not lock a parent's unique keys,
and that `ON CONFLICT DO UPDATE ... WHERE false` locked nothing. (Locking the parent's unique keys alone would have made a deadlock: a transaction that waited for the row would hold a key that the row's holder needed for a child. So a child also locks its parent's row, and rows are locked before their other keys.) The simulator found that a transaction which had waited through a restart of its replicas failed for its lost snapshot. It is now refreshed.
It also found a deadlock that nobody detected: a transaction that held a table and waited for a row never looked for cycles through relations, and its rival, which waited for the table, left that to it.
