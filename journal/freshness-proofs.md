# Proofs of freshness wait for the leader's next round

**Partly superseded** by [half of the workers](half-of-the-workers.md), for reads during an outage of the voters.

**Problem.** Every worker needs a recent round trip to a confirmed leader, the voters may talk to few
peers, and a failover must fit inside the staleness bound of one second.

**Options**, argued.

- *Each relay asks upward whenever a child asks.* Proofs are young, but the rate of requests multiplies
  at each level until the round trip limits it.
- *Each relay asks on its own timer.* Cheap, but each level adds a period to a proof's age.
- *Entries are proofs, and carry their age down the tree.* No extra message. But a node whose monotonic
  clock stood still, as in a suspended machine, would pass off an old proof as new; and proofs would stop
  behind a large entry or a slow disk.
- *A request waits for the next proof begun after it arrived, and is told how long after.* One leader's
  round each 100 ms proves the whole tree, and a clock above that stands still only makes a proof look
  older. We took this. The same request carries reports up and serves as the failure detector.

**Timing.** openraft's followers wait out the leader's lease, which equals the longest election timeout,
and then their own timeout. So 150–250 ms means 400–500 ms of silence. A follower sends workers to the
leader only if it heard from it within 120 ms, and otherwise holds the request; without that, a worker
would spend its margin timing out on a frozen leader a second time. Heartbeats and proofs have their own
connection, since a 64 MiB frame ahead of them would look like a death.

**Measured** in the simulator (1–10 ms a message, three voters, ten workers in two levels, half the seeds
a crash and half a freeze), as the oldest that any surviving worker's newest proof became, in steps of 25 ms:

| Lost | Seeds | Median | Worst | Longest write |
|---|---|---|---|---|
| a relay, crashed | 30 | 125 ms | 225 ms | 144 ms |
| a relay, frozen | 30 | 325 ms | 375 ms | 381 ms |
| the leader, first version | 60 | 675 ms | 950 ms | 683 ms |
| the leader, now | 200 | 675 ms | 875 ms | 723 ms |

In the first version a worker whose live parent had given no proof for 650 ms left it, perhaps for the
dead leader, just as the parent found the new one. It now goes on asking the parent while it looks elsewhere.
(That cause was inferred from the timing, not traced.) The margin is thin: a second round of voting would exceed it.

**Checked.** Workers test every bound from 25 ms to 1 s against what had been acknowledged or seen.
Dating a proof by its arrival instead fails nearly every test.

**On real processes** (three voters and three workers on loopback, light load, a busy machine), writes paused
for 0.56–0.62 s when the leader was killed or stopped (nine times) and 0.12–0.13 s on SIGTERM (three times).
No statement failed.

**A worker that can reach followers but not the leader** says so in its request, and a follower relays for it.
Otherwise followers only redirect, to keep a hop out of every write. Relaying at first stalled writes for up to
2.6 s in 2 of 200 failovers: a follower kept waiting on the dead leader. It now gives up once another leads.

## News and the workers that are down

A schema change, or a `setval`, returns once every worker has it or the staleness bound has passed. While one was down, each took the whole second.
Skipping workers that the leader has not heard from would be wrong: a proof can reach a worker before that worker's report reaches the leader.
So the rule is the worker's own. One that knows itself marked down uses no proof older than the read. One that does not know it, a whole bound
after the mark was committed, has no fresh proof that it could reach. Either way nobody need wait for it. The leader counts that bound from the
last change of the placement, so schema changes are still slow while shards move. The simulator's `change-while-down` scene times it.

That was only argued at first, and it was wrong: "that it could reach" was never checked. A worker that returns has a fresh proof before the entries
that say it is down, so a read took that proof, waited for those entries, and was answered in a schema that had been replaced. The scene `change-while-returning`
showed it in 17 of 30 seeds. Now a worker looks at its mark only once its head has reached the proof. One more seed in 40 then showed the same of a worker that
had been given up, so being no member counts as being down.

## A raised bound and a migration

**Problem.** A connection with a raised bound was exempt from the rule above, so on a worker that was cut off it served a view after its
replacement had returned. The checker saw that, and was changed to allow it. But the promise has no such exception. Reading the code again
showed two more ways: a migration waited for the cluster's bound, which a silent worker might remember as higher, and a view of no table
was read with no proof at all.

A worker that has lost the log cannot tell an outage, in which no migration can complete, from a partition, in which one can. **Options,** argued:

- *A migration waits out the longest bound.* With a bound of an hour, one dead worker stops all DDL for an hour. And a bound could not be
  raised once the outage had begun, which is when an operator wants to.
- *A raised bound is worth a second at most.* Simple, and the end of serving through an outage.
- *Migrations reach a majority of workers, and a read asks a majority.* It would serve with a worker down. But DDL would stop without a
  majority, and once the cluster had given up the silent ones they would still form a majority of the membership that they knew.
- *A read asks every member.* Whoever acknowledged the migration is among them, so DDL needs nothing new. One silent worker stops it.

The last won: it is the only one that keeps both quick DDL and reads through a loss of the voters. The first member calls the roll for
all, so a round costs messages in proportion to the workers, and not to their square. Its result is not kept, because each answer would
then be a lease that the next migration had to wait out. The wait for a silent worker is now a constant second.
[What is still not covered](../docs/promises.md#where-two-promises-meet).

## An outage with a worker away

**Problem.** On 200 workers one is nearly always down, so asking every member meant that a raised bound seldom served.

Whoever acknowledges news and whoever calls the roll must meet in one worker. **Options,** argued:

- *News reaches a majority, or a replica of every shard, and a read asks enough to meet those.* It would also serve with a worker that died with the voters.
  But the last worker of three could no longer change the schema.
- *A read leaves out those that are marked down, and a worker that comes up asks a peer to take note.* It is right for one change. But after a restart a worker does not
  know whether it ever did, so the last of three would be refused after any restart. And the peer may itself have just come up.
- *The log says who is asked and who may acknowledge.* The leader hears from both anyway, and the log does not forget.

We took the last. The argument is at the top of `cluster/src/roll.rs`. The check that counts is made after the commit, since a gateway can be done without
while its change is under way. That replaced the calls by which a new worker had itself introduced.

A worker that returns to silent peers must wait for as long as those may serve without it. Peers that are gone for good would make that for ever, so both end after an hour.
