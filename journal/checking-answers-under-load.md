# Checking every answer while the load runs

A held rate counts only if no answer was wrong or staler than a second. The check has to be sound (no false alarm, or
nobody will believe a true one), independent of Weir, cheap enough to run on every answer, and possible when the load is
split over machines that do not talk.

## Options (argued; only the last was built)

- **Ask PostgreSQL.** It is independent, but could never keep up, and would not be at the same position.
- **A model of the database in the load,** and a search for a prefix of the writes that explains each answer. Exact, but the
  order of concurrent writes is unknown to a client, and the model needs the 500M rows in memory on every machine.
- **Probe rows** that only the checker writes. Cheap, but it checks the keys that no real traffic touches, which is where
  partial state is least likely to go wrong.
- **Bounds from what was sent and acknowledged.** Everything immutable about a row is a hash of its id, so it needs no
  memory. Everything mutable is a count, which must lie between "all acknowledged a second ago" and "all sent".

Bounds won. Their price is that the workload must be built for them: each write's effect has to be known before it is sent,
whatever the order and however often it is retried. Hence a vote is never cast again after it is taken back, and a read marker
stops before the first unacknowledged reply. What the bounds cannot see is listed in `docs/benchmark.md`.

## What the load costs (measured)

PostgreSQL 15 on 4 cores, keyed views, closed loop, 8 connections 32 deep, two load threads, one 10 s run each on a shared
32-core virtual machine:

| Client loop | Reads/s | Load's cores | Per read |
|---|---|---|---|
| poll again at once | 69,961 | 1.10 | 16 µs |
| at least 200 µs between polls | 73,854 | 0.60 | 8 µs |

The guess was that system calls were the cost, and dropping the second read of each socket was the first fix. The profile then
put 29% in task switches, because PostgreSQL sends each reply by itself and each woke the load, and about 9% in the checker.
The pause is counted in the latencies. The client is written on `postgres-protocol` so that a reply is checked in the receive
buffer; `tokio-postgres` was not measured against it.

## Two peaks

With the front page in the mix (3% of reads), PostgreSQL's peak at scale 5 was 586 reads/s; without the two whole views it was
73,854. Reporting only the first would flatter Weir by a factor of over a hundred, so `make bench` reports both.
