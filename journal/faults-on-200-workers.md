# Why the fault check did not pass on 200 workers

**Problem.** `faults run --workers 200 --seconds 60 --rate 1 --ballast 1` had been run twice. Once a statement was refused before any fault. Once a
one-way partition of the leader was not mended in seven minutes. All runs below were on 32 cores that other work also used, so each says what it got.

## The partition

It looked as if the driver hung after the one-way partition, since that was the last line printed. But a fault is printed only once it is in place, and
with that seed the next is a split of the cluster in half. The driver ran `nft` once for each direction of each link: 20,604 commands of 19 ms, or six
and a half minutes. It now runs one command for each node, all at once. The same seed then placed the split within 1.4 s, and the cluster healed.

## The refusal

The checker threw the error's message away, so it now keeps the first.

| Workers | Cores that the nodes got | Before the first fault |
|---|---|---|
| 200 | 4.6 | one refusal: "this worker cannot prove that its data is fresh" |
| 200 | 4 to 10 | none, at a third of the pace |
| 200 | 8 to 18 | none, at two thirds of the pace |
| 100 | 4 to 5 | none |

A proof of freshness passes through the leader and up to three workers, and each must get a core in time. Refusing is then the promised behaviour, so
nothing was changed. The original refusal was on 12 shared cores, and its message is lost; that it was this one is likely, not proven.

## A third cause, which the other two hid

At the end, each of the eight groups sent all 60 queries to every worker at once. A third of them are computed from the tables, and many of those scan every shard.
That is work which grows with the square of the cluster, under a timeout of 15 s. At 100 workers on four cores the answers came too slowly for that, pipelines were sent again, and
the run failed with "a worker does not answer". Searching a history of 6,000 answers also held up the thread on which the other groups' timeouts ran.

- A longer timeout, or asking only some workers, would have made the check weaker.
- Ten workers at a time for each group was tried first. At 200 workers on 12 cores the rate of answers still meant about 16 s for a pipeline.
- Now the surveys in flight times the workers are at most 6,400. The queries, the timeout and the deadline are the same.
  The histories are searched once all answers are in.
- That alone made the check weaker on large clusters, which a review found. The deadline was looked at only after a try had failed, so a worker that was down
  until long after it could pass, if its turn came later still. Now every worker is first sent a probe, without waiting for a turn: one small read of a keyed
  view, of a whole view and of a table. It must have answered by the deadline, and the answers are checked with the rest.
- A second review found that still weaker: a worker that answered the probe in time, but could not have answered some other query until after the deadline,
  passed if its turn came later. Now one round goes to the head of the queue, and the run fails unless every worker is asked all of its queries by the deadline.
- One difference remains where surveys wait for turns. A worker passes if it fails a query only for the keys of another round, and only until its turn. Failing every late survey would instead fail a sound cluster for the checker's own queue.

The system had a part in it too. A scan doubled its rounds from 2 shards to at most 128, so 1,024 nearly empty shards took 14 round trips, with 1.5 lookups in
a message. While shards turn out tiny, rounds now grow eightfold, which makes four. Shards are a random sample of a table, so that risks little memory; keys are not, and
keep the limit. While 100 workers settled, lookups per message rose from 1.9 to 2.7, in one sample of each. An upquery that scans still sends a message for each shard.

With both changes, and before there was a probe, 100 workers passed on about six cores. **200 have not been run to the end.**
