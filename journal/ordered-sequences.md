# Sequences rise with real time

**Problem.** Each worker drew from a block of its own. One client that inserted through three workers in turn saw its ids fall a third of the time, and a poller by id missed 199 of 300 rows.
`CACHE 1` gave the order, but by an fsynced entry before each insert's own, for which the workers raced.

**Options.** The first existed, the last was built, and the others were argued.

1. *An entry for each draw.* It gave 31 to 40% of the rate with blocks.
2. *The leader numbers rows at the commit.* No round trip, but a statement needs its id earlier: for keys, for `RETURNING`, and for the next statement of its transaction.
3. *One worker owns each sequence.* That takes a second kind of election.
4. *The leader hands out draws from memory, and has a majority confirm that it leads each time.* No fsync, but two round trips in series.
5. *The same under a lease.* One round trip. Requests that wait together are merged at each level of the tree.

**No value is given twice,** whatever the clocks do. The leader uses a block only once its reservation has committed, and no other leader ever uses that block. `setval` voids it: a request
names a position, and only a leader that has applied that position answers.

**The order rests on the lease.** A leader gives draws for 200 ms after a majority last confirmed it, which its proofs of freshness have them do every 100 ms anyway. A new leader gives none for its first 200 ms.
That confirmation began before the new leader was elected, so the two never overlap, under the same bound on drift as reads rely on. Raft's own lease would not do, since a handover of the lead bypasses it.

**Gaps.** Blocks start at one draw and double while they last under 2 s, up to 65,536. From 32 on, the next is reserved while half of the last is left. So a busy sequence never waits for a disk, and
a quiet one waits for one entry but loses little at an election. A sequence with a `CACHE` above 1 takes its workers' blocks from the same place, so workers no longer race to reserve.

**Measured.** Three voters and three workers of two threads on loopback, and `pgbench` with prepared statements. The machine's 32 cores were shared and overloaded. Each pair is two runs of 3 s with 32 clients, one after the other.

| Inserts a second, ordered / with `CACHE 1000` | Load | Runs |
|---|---|---|
| An entry for each draw (release build) | 80 | 752 / 1,937; 517 / 1,299; 631 / 2,020 |
| From the leader's memory (development build) | 70 to 85 | 721 / 770; 445 / 700; 764 / 963 |
| The same | 35 to 39 | 1,810 / 2,555; 3,995 / 5,361; 1,835 / 4,384; 4,541 / 3,440; 4,181 / 3,462; 2,875 / 3,998 |

The median ratio rose from 39% to 75%. The goal is 80%, and with ratios from 42 to 132% these runs cannot tell whether it is met. That takes a quiet machine.

**Left.** Statements that one client pipelines draw one after another, so each pays the round trip. A draw that a statement fetched and did not use, as under `CASE`, goes to
the next statement of its transaction, and may then be lower than a value that another session has had meanwhile.
