# A transaction's trips to the leader

**The problem.** With 32 clients and 32 branches, pgbench's TPC-B-like script ran 1,000 times a second, where PostgreSQL ran it 10,900 times. Nothing failed, and the cores were not full.
Rows were held while their transactions made trips that told them nothing new.

- At `SERIALIZABLE`, a statement whose row had changed refreshed its transaction, and each refresh validated the earlier reads by a submission. That takes an entry of the log, with its fsync. It then read each updated row again.
- At `READ COMMITTED`, every statement began with a proof of freshness, which is a round trip to the leader and another from there to the followers.

## What was changed

Each change bears mainly on one level, so those rates show it nearly by itself. They are single runs of 3 s, on eight cores of an overloaded machine.

| | Before | After |
|---|--:|--:|
| **A refresh looks in the stream's window first** (`txn/src/recent.rs`). If no change between the two snapshots has a key that was read, the leader is not asked. Any doubt goes to the leader as before, and so does the commit | 1,016 | 1,663 |
| **At `READ COMMITTED`, a write by key takes its grant for its proof.** It runs on the worker's head, and stands only if it has succeeded and has locked all that it read. Otherwise it runs again after a proof | 950 | 1,797 |

The second is only for statements with no `RETURNING`. A deposed leader can still grant a lock, and though that transaction can never commit, its client would have seen an old row.

## Where a hot row's time goes

A trace of system calls, with 32 clients that lock one row and update it, showed 3.0 to 3.6 ms from one holder to the next. The grant comes at once. But the next holder must read the row, so it waits 1.7 ms for the commit to
reach its worker. The rest is its own two exchanges with its client.

## Not built

- **Not waiting for the last holder's commit.** An update that the leader can redo tells its client only that it matched, and the leader could say so with the grant. That would about halve the time for which a branch is held.
  But every later read of that table would need a refresh first.
- **Asking for the proof while the statement runs.** It saves time for all statements, and no messages.
