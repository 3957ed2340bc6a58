# What keeps a followed table from being read

Two faults had one cause. Rows that [0.2 may have left wrong](bugs/new-unverified-rows-mislead-a-query.md) were served under a raised staleness bound, and to everyone once their comparison had failed.
And [a follower that could not be read was healthy](bugs/16.10-unreadable-follower-was-healthy.md). No one place said whether a table could be read. `crates/cluster/src/followed.rs` now does, for reads, backups, the system views and health.

## Unverified rows

| Option | Verdict |
|---|---|
| The applier withholds freshness, as in 0.3 | A raised bound gets round it, and one table holds up all the others. It remains only until format 4, for the sake of workers on 0.3 |
| List the table as unreadable | The applier does that, so nothing is hidden while the upstream is down. A listed table also takes no changes, is emptied by the next copy, and is dropped by the cutover. With a dead upstream those rows are the only ones |
| The log lists such tables when the format is raised | The same losses, and nothing is hidden before the raise |
| **Readers go by the table's own mark** | Chosen. It holds from the first entry, needs no applier, and leaves the table following |

The mark is JSON, in which 0.3 wrote the format that it compared the rows in. A typed field could not be written before format 4. Binding a statement reads just that number, and only a statement with an unverified table looks again at each position.

A failed comparison is noted in the mark, so it outlives a restart, and readers get `55000` at once. It is beside the table's indexes and not in its shape, because 0.3 compares shapes as text.
A slow comparison is no failure. The old code gave up after 2 s, which would now turn each large table's upgrade into an error that clients do not retry.
Giving columns their own types can wait for a lock in Weir, so it has a task of its own, and holds up no comparison of a table whose types are right.

**A wrong guess.** The first version hid the table from the comparison too: a workspace checks its snapshot, whoever asks. The subscription's own queries now opt out.

## Health

A subscription is a problem while it fails, lags by over 5 s and the staleness bound, or has any table that cannot be read. One stopped table is enough, since some page of the site is then failing.

Health also tells an operator when to restart the next node, and a dead upstream must not stop that.

| Option | Verdict |
|---|---|
| A warning | Alerts go by `healthy`, so nobody would hear of it |
| One more of the leader's problems | `weir init`, drains and conversions wait on those, and would have to tell them apart by their text |
| Fail `/ready` | A load balancer would take away the port through which the subscription is mended |
| **A list of its own, which only the reports add in** | Chosen. `weir status --nodes` leaves it out. It is empty before format 4, so a rolling upgrade from 0.3 never waits for it |
