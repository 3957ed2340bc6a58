# Ordering a consumer before its producers

**The problem.** A serializable `SKIP LOCKED` that comes up short has seen that there are no more rows. Left unrecorded, that [allowed write skew](bugs/11.6-write-skew-by-unrecorded-reads.md).
Recorded as a read, it [lost to every new job](bugs/new-short-pop-stalls-producers.md), and the read locks for its next try held producers up for 4 s.

## Options

| | Why not |
|---|---|
| Keep the read, and take no read locks for it | Producers go on, but a consumer that works for 2 s never commits |
| Forget the search if any row was found | Two transactions that each find one row and add to the other's range both commit |
| Forget it if the transaction writes only the rows that it picked | Real consumers write results elsewhere |
| Ignore rivals that read nothing | Real producers read. And a third transaction can close the cycle |
| **Test whether the consumer is a pivot, as PostgreSQL does** | Chosen |

These were argued, and only the last was built.

## The design

If only its searches have changed, a transaction is *backdated* to its snapshot. Any cycle through it needs a later commit that must come before it. So the leader refuses it if, since that snapshot:

- a commit has read what it writes;
- a commit has searched where it adds or updates a row;
- a backdated commit has added or updated a row where it has searched.

The leader keeps those three sets of keys in bounded memory, and a new leader backdates nothing past its own start. Nor is anything backdated past a change of the schema that is over a minute old: an independent test found write skew through an index that had been dropped and forgotten.
A refresh still validates the searches, since the transaction would see the producers afterwards.
A transaction that picked nothing and writes anyway is not backdated: the absence is all that it went by.

Three consumers that each worked for 2 s, beside 180 new jobs a second, committed 21 of 21 transactions. The longest insert took 0.17 s, in a debug build on a busy machine.

## What it does not do

The leader never hears of a plain read. One can see a new job beside the consumer's old ones, and then the consumer commit without the new job. That is what it would see if the producer's lock had made the consumer skip it.

Consumers that update their jobs still conflict with each other if no index sets the waiting jobs apart, since the leader does not evaluate their filter. One of them commits each time.
