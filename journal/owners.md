# One owner for a key, and heavy keys that stay ready

Figures are from single runs on a busy machine, whose clusters were short of processor time. Trust the counts, and only roughly.

## The problem

Seven policies decided who computes or holds a key: homes, teams, recalls, keepers, crews, tolls and rent. Operators still cost a read 80, 136 and 206 rows with 4, 16 and 48 workers.
And a heavy key was lost whenever its few holders restarted or stopped reading it. At full size its next reader waited for minutes.

## Who owns a key

A key's owner is the home of the list that it starts from. A heavy key also has the next replica. Whole keys, and the heavy keys of windows, go by their operator (`owners/directory.rs`).
`GetKeys` is the one request. Any other worker keeps a copy under [the rule of upkeep](the-rule-of-upkeep.md), at the price of asking again, and not before its second fetch.

The plan was to give *all* keys of a window two owners. A popular window at 2M reads a second would then have two workers compute all its cold keys, so only its heavy keys go there.

The site at 20,000 accounts, with 1,500 reads and 750 writes a second offered to four cores. Each row has those above it, and other changes of its time.

| Operators' rows for a write; for a read | 4 workers | 16 | 48 |
|---|--:|--:|--:|
| Before, on a quiet machine | about 160; 80 | 272; 136 | 412; 206 |
| The rule of upkeep, still with tolls, crews and teams | 152; 79 | 269; 91* | |
| Without those three | | 251; 90* | 507; 147* |
| With far keys and segments | | 213; 111 | |
| With mirrored counts, stand-ins, and no copy at the first fetch | 70; 37 | 142; 69 | 284; 71* |

\* The cluster did not keep up with what was offered, and these reads were not two to a write. Go by the first figure: at two reads a write, 48 workers would cost a read about 140, which misses the goal of 80.

So tolls, crews and teams had nothing left to gain once keys backed off. The last row's three changes were not measured apart.
What remains with 48 workers has not been split by cause. A guess is first tries: each worker has a few hundred shapes to try, at over 1,024 rows each, and sees only a thousand reads in such a run.

```
SCALE=2 WORKERS=16 MEMORY=512MiB scripts/site --rate 1500 --reads-per-write 2 --warm-up 30 --during 'scripts/counts target/site/run 6'
```

The peak with 500,000 accounts on four workers could not be compared on so busy a machine. Alternate runs gave 21,000 and 6,000 reads a second before, and 13,000 and 10,000 after.
Fills for a read were 0.67 and 0.75 before, and 0.68 and 0.71 after. Operators' rows were 7.7 and 9.0, and then 5.3 and 9.1.

An owner used to carry a key to any asker's position by a private flow, for up to the key's whole cost. On 40 machines that was a quarter of a saturated worker's time: a late worker made work for all owners, and made them late. It then spent at most 1,024 rows.
Beyond that it computed a light key at that position, and the asker of a heavy one moved the head itself. That did not bound the sum, and [no owner replays anything now](workers-apart.md).

A hot key's load on an owner is bounded by the same rule. A worker keeps a copy as soon as it would ask more often than following costs, so it asks at most about once for each 640 rows of the key's upkeep, and the two owners share that.
A grace for answers over such keys was argued and left out: a session's floor rises with every fresh answer, so a busy connection could not use it.

**Lanes stay,** although they were to go. A whole ranking costs its owner some 25 µs for each write beneath it, so a few on one worker are several cores at 50,000 writes a second. That is argued, and not measured.

### With workers of 0.3

The item of `GetKeys` is 0.3's `Seek`, which is sent alone until the cluster has format 4. `Recall` is refused, so medium keys are computed by each asker meanwhile.
Five workers were replaced one at a time, with writes and strict reads of three rankings and a medium key at each. All answers were right, and no heavy key was computed again.

## Heavy keys

| Need | Built | Instead of |
|---|---|---|
| To outlast the rule of upkeep | A reader with a budget, which pays for each key once a second (`holdings.rs`). The path of a patch has no exception, and the share is just that budget | A flag in the cell, with a second set of accounts |
| A second owner | Each holder offers its keys to their owners, when they are new, when workers come or go, and every 10 s (`custody.rs`). The offer carries the time of the last read, or two owners would renew each other for ever | `takers`, a list of who might have a copy |
| A restart of both | A checkpoint, checked by its stamp and a hash of all the definitions beneath each key (`checkpoint.rs`) | |
| Catching up | All entries since, reversed into one, go through a private flow at the present position. Its patches are applied backwards (`flows/amend.rs`) | Following them from the checkpoint on, which needs lookups at positions that no store has any more |
| A new view | After it is published, replicas count its lists and owners compute the longest (`serve/prepare.rs`) | A step before publishing. An index that is not ready can be neither followed nor routed through |

The first test of a restart passed, and then recomputed a key on a busier machine. The likely causes were mended together: a worker that was restoring a key told those who looked for a copy that it had none, and it gave up at its first failed lookups, while others were still starting.

## What stands in the way

- Preparing keys was [built again](preparing-heavy-keys.md), and now covers learned reads.
- A key is found by its first list alone. One that fans out later, as from an account to its few topics and all their stories, is missed. Each statement scans those lists again.
- Each key caught up by a flow of its own, with no far keys. The keys of one shape [now share one](restoring-heavy-keys.md).
- A `min` or a `max` whose value has gone since the checkpoint cannot be undone, and is computed again.
- The times of first reads at a million accounts, after a creation, a crash and a restart, have not been measured.

## What the tests of cost no longer show

- With teams went the test that exactly one worker computes a join that is written more than read. Its successor shows that at most one follows it, and bounds the rows that all workers read for a key's writes and its read.
- The tests of `reach.rs`, of heavy counts and of a medium key ran only with rows in files for a while, and now run by default too. We had blamed segments for a count that varied, and that was wrong: a walk of one key
  scanned 5,975 to 10,493 rows against a bound of 10,000, in files too (over it in 1 run of 20, and in 3 of 20 by default). Its fuel and its requests were the same in every run, and only the store's pages differed. So that test now compares fuel.
- Two scenes of slow writes keep their rows in files. They are about precedence, and a round trip for each row is only how their writes come to be slow.
