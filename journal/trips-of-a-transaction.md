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

## A hot row once more

A trace of all seven processes' system calls, on a busy machine, gave these steps from one holder to the next. They are read from a few turns, without the waits for a core.

| Step | µs |
|---|--:|
| The leader checks the commit, grants the lock, and sends the entry | 230 |
| A follower takes it in, wakes a thread, and writes | 230 |
| Its `fsync` | 250 to 450 |
| Its reply, and the leader's applying and sending | 300 |
| The worker runs the waiting statement again, and replies | 250 to 400 |
| The client's `UPDATE` and `COMMIT`, and the way to the leader | 400 |

That is about 2 ms, in over a dozen wake-ups one after another. The voters' profile is flat: a fifth is switching threads, and no function of Weir's has over 3%.

- **The next holder takes the row from the stream** (`just_written`, in `txn/src/recent.rs`). It used to ask the store twice, and on four workers a quarter of those lookups went to another worker.
  By the trace that should save 0.2 ms, and more on a larger cluster. **No gain could be measured** beside the machine's other load: 132, 196 and 133 a second without it, and 184, 143 and 135 with it.
- **A wrong guess:** that the leader's pass over 31 waiters at each release mattered. It is under 0.4% of the voters' time.
- **No lock for a new hidden row id** would spare `transfer` one of its four trips. It was written and dropped before it was run: that lock is also what makes an insert wait for a lock on the whole table.
- **An `fsync` on the follower's own thread** would save two wake-ups. A hung disk would then stop its heartbeats too.

The one large step left is to show the next holder the row before that is durable, which is a dirty read.
