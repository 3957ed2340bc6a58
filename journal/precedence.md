# A transaction that keeps losing holds its rivals back

**Superseded** by [row locks](row-locks.md), where it became read locks with a term. Before that it came to cover [migrations](bugs/4.2-migration-on-a-busy-table.md), [the catalog](bugs/4.13-starved-by-the-catalog.md) and [the rows that stored tables were derived from](bugs/4.3-starved-beneath-a-stored-table.md), and is [short for a role that only reads](bugs/3.10-reader-holds-back-all-writers.md).

**Problem.** The log refuses a transaction if anything that it read has changed, and the worker runs it again. That
promises progress only among equals. With six connections updating single rows of a table of 5,000, each of these ran
until its timeout of 8 s: an `UPDATE` of all rows, one of a tenth, one of three rows by `BETWEEN`, and a `DELETE` that matched none.
Each reads the whole table, and some write always came first. The fault checks had not seen it.

**Options.** Only the last was built.

1. *Check predicates at the leader.* It spares a scan the writes that do not match it, but not an `UPDATE` of all rows, and the
   leader would have to evaluate expressions.
2. *Locks in the log.* They must outlive a leader and be cleaned up after a worker, and all for something that no answer rests on.
3. *A reservation in the leader's memory.* A loser asks for one, and writers of what it read are told to send again. That is no
   verdict, so it is not logged, and a failover or a lapse costs only another run.

A reservation yields to older ones, and does not hold up a submission that is older than itself. So nothing waits in a circle,
and a series of scans cannot starve the small writers in turn. A client's own transaction block gets precedence only if it reads
much, because the client may pause before it tries again, and on a hot row everyone would wait for that.

**Measured** once, on three workers of two threads on an overloaded machine: the four statements took 0.54, 0.40, 0.23 and 0.20 s,
and the slowest small write 0.23 s. With three connections scanning without pause, 56 scans and 470 small writes committed
in 5 s, and none took over 0.42 s. So constant scans do cost the small writers most of their rate.

**Slow statements.** At first a reservation lasted at most 10 s, so that a dead worker could hold no one up for long, and a slower
statement starved. Now it lasts 6 s and its holder renews it, for up to twice the time of the run that lost. A rival that is put off
for over a minute would have outlived the leader's memory of verdicts and been told `40003`, so each deferral moves on the position from which
its verdict is looked for. The simulator's `slow-scan` scene plays this.

**What is left.** The rivals of a slow statement wait for all of its second run, as they would for its locks in PostgreSQL.
