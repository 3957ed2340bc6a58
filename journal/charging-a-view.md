# Charging a view for its writes and its memory

**The problem.** A view that nobody reads can still slow every write, through the indexes that Weir made for it and the keys that it follows. `weir_views` showed only reads and answers,
so that view was at the bottom of every list.

## Writes

1. *Time each write, for each view.* Work is done in batches, on shared operators and on other workers than the writer's, so the time has no owner. And it would cost the write path a clock.
2. *Count rows that are counted already.* This won. An operator knows its cost in rows, since that decides when it is evicted. An index costs a row for each replica of each change of its table, and
   the rate of changes is read off the stream's last entries when somebody asks.

The one new piece of bookkeeping is a ledger of each materialization's cost, which is added to once for a batch. It outlasts the operator: the costliest views are those whose operators keep being
evicted, and by the operators' own figures they would look cheap.

What several views share is divided equally, so that the figures add up to the whole. Charging each in full would answer "what would I save by dropping all of these", which nobody asks.

## Memory

Cells are summed by index from a sample, since a walk of them all would hold up reads. Segments know their size. Both are then divided as above.

## PostgreSQL's names

`pg_stat_statements` is the table of `weir_queries` under other column names, so a hit pays nothing new. The price is that it has no `rows` and no deviation, and that its least and greatest times are the edges of
a histogram's buckets. Sizes come from RocksDB's estimates of key ranges, and are of one copy: three times as much would look like bloat to anyone who knows the table from PostgreSQL.

Only a sample of hits is timed, unless `log_min_duration_statement` is so low that a hit could reach it.
Pipelined hits of one key took a median of 1,352 ns of the worker's processor time with all this, and 1,372 ns without. That is of 138 alternating runs of each `dev` build on one core of a busy machine, whose quartiles were
20% apart from the median, so it shows no change but could not rule out one of 2%. By the code, a hit tests three more flags.
