# The path of a read, from bytes to bytes

**Partly superseded** by [one hop](one-hop.md), which replaced the forwarding that is described here.

**Problem.** Most statements are reads of one key that is already in memory. Whatever the protocol and the
session add to that lookup is most of the cost of the system's commonest operation.

**What was done.**

- *Messages are decoded in place.* The plan was to use `pgwire`'s codec throughout. Its decoder allocates
  for every name and parameter list, and replaces invalid UTF-8 where PostgreSQL gives `22021`, which would
  have stored text that the client never sent. It still encodes the rarer replies.
- *One proof of freshness for each batch of input.* The promise counts from when a read was sent, so the floor
  found when the bytes arrive serves every read among them. A pipeline under `strict` asks the leader once.
- *A synchronous path.* `Session::try_execute` finds the key, takes the view's shared rows and lends a stretch
  of them to the encoder. Anything unusual falls through to the general path, which starts afresh.
- *Plans are shared by text.* Drivers that parse before every read find the binding in the worker's cache. In a
  simple query, literals compared with a column are first lifted into parameters.
- *Reads behind a miss are started early,* and their answers kept. Starting only their fills would not help a
  forwarded read, whose answer is not held here.

**Measured.** The gateway's CPU for each `SELECT * FROM v WHERE id = $1`: one row of three columns, four
connections at depth 32 with a Sync each, a release build, one thread, one run of 2 or 3 s. The machine was
overloaded (load 75 on 32 cores), so CPU time is more telling than rate.

| | Reads/s | User + system CPU |
|---|---|---|
| prepared, 1,000 held keys | 774,000 | 0.90 + 0.13 µs |
| parsed each time, 1,000 held keys | 490,000 | 1.42 + 0.14 µs |
| simple query, 1,000 held keys | 524,000 | 1.39 + 0.12 µs |
| prepared, 200,000 keys, mostly forwarded or missed | 76,000 | 7.5 + 1.1 µs |
| simple query, the same keys, each text parsed | 11,700 | 43 + 14 µs |
| simple query, the same keys, literals lifted | 20,800 | 17 + 9 µs |

Simple queries are not read ahead, which is probably most of what separates the last row from the fourth.

**A cost that was not foreseen.** A fresh fill is known to be true only from the position at which it was made.
Using it raises the session's floor past answers that were fetched early, and those must be asked for again.
Under Lanternpost with a third of the reads missing, the views were asked about twice for each read. All the
overtaken reads are asked again together, so each rise of the floor costs the pipeline one round. That goes badly
when keys are evicted at once, because asking again is then another fresh fill: at `--view-memory 64KiB` and
depth 32 there were 4.6 misses for each read, against 1.0 at depth 1. The answers were right. This is not mended.
