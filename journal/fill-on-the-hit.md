# A miss takes the path of a hit

**Problem.** Four reads in ten of the hard site miss. Split by whole call stacks (`scripts/profile`), a read at 50,000 a second with no writes took 97 µs, and 22 of them were protocol and session.
A hit was taken from the input whole, but a miss fell back to Bind, Execute and Sync, a portal, and the general path of a statement, and looked in the cache up to three times.

All figures are of `scripts/site` at scale 1 or of `scripts/ways-in`, in single runs on a machine that was busy with other work. The same binary varies by a quarter there, so shares of one profile decided.

## What the time was

**Our guess was wrong.** We expected the repeated lookups. They were about 1 µs. The largest item was `memmove`, at 4.5 µs for each read and so 15 for each miss: the future of a running statement had room for a
commit of a bulk load, and each function that took it by value added a copy. It had grown to 67 KB, and was copied onto the heap and between frames for every statement that was not a hit.

## What was changed

| Change | By itself |
|---|---|
| The lookup goes on to the fill, which is polled once where it is. A read that must wait stays in the input, and is taken whole afterwards | protocol and session 26 → 16 µs a read, the cache of answers 5.1 → 3.5, at 40,000 a second |
| The next round of fills is asked for when half of this one is spent. Before, a fill had to wait after every quarter of a millisecond of them, on an idle worker too | in the same run |
| After a change of the schema, a statement takes the binding that another session has made, without leaving that path | not timed. A pool of 96 connections has 30,000 statements, and each went the long way once for each change |
| Writes and commits are boxed, and a statement's future is pinned before it is passed on: 67 KB → 3.7 | `SELECT 1` 65 → 28 µs, where PostgreSQL went from 33 to 26 between the same runs. A transaction of three reads 295 → 251, and PostgreSQL 145 → 134 |
| Timestamps, floats and numbers are printed in fewer calls, and `COPY` escapes only a field that needs it | a page of 20 such rows 38 → 27 µs, and PostgreSQL 53 → 39, so that is within the noise |
| Sessions share a statement's parameters and columns, and its name lies in their table | not timed. Those loads were 1 µs a read |
| A round keeps its queues in a heap | the search was 1.0 µs a read at saturation |

## What was not built

- **Caching a cheap answer only on its second read.** Inserting is a small part of a fill, and every key that is read twice would pay for a second fill. Reads that a pipeline has overtaken would also be computed again, where now they are checked.
- **Serving a list of keys from each key's answer.** Of the 33 µs that twenty warm keys took to fill, the lookups were 4. Removing duplicates from the list took 13, and testing the rows against it again took 6. Those are faults of the plan, which a second cache would only hide.
- **A runtime for each core.** The runtime's share was 11 µs a read at a third of the peak, 5.6 at half of it, and 1 at the peak, with one thread. It is dear only while there is time to spare, and [the last attempt](hits-on-many-cores.md) lost on the mix.

## What is left

A pipelined hit has no item above a tenth: decoding the key, the table, the horizon, the rows. A lone hit is two thirds kernel, and half of that is waking the client's core in a virtual machine.
A strict read and a transaction pay for a round trip to the leader. A scan unpacks each row at the store, packs it, and unpacks it again to print it.
