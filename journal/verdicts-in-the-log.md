# The leader checks conflicts first, and logs its refusals

**Partly superseded:** admission now counts [rows times indexes](bugs/5.2-large-write-stops-all-reads.md) and goes by [every shard](bugs/5.1-hot-shard-takes-its-replicas-down.md), and written keys are forgotten [by table](bugs/4.7-build-fails-open-transactions.md).

**Problem.** Checking a transaction after it commits, at every node, is simple and deterministic, but
sends refused transactions to every worker and has each keep a window of keys. Checking at the leader
before proposing avoids that, and makes the leader's memory matter across failovers. All of this was
argued, not measured.

**A checker that outlives its assumptions.** It checks entry *n* on top of proposals that have not
committed. A term fence is not enough: openraft can reject one write, when the leader's lease lapses,
and accept the next in the same term. So each proposal names its position, and is void at any other.

**A new leader** could rebuild its window from the log, but a minute of writes takes too long to scan
inside a failover. Every voter records committed entries as it applies them instead, and the leader lays
its proposals over that. The leader therefore hashes each key twice. One shared window with an undo log
would save that; merely leaving uncommitted keys in it would not do, because a backfill page must lose
*exactly* the rows that were written.

**A delayed copy of a refused submission** must not be accepted later, after the client was told that it
had no effect. We considered addressing each attempt to a term. Logging refusals beside the entry, outside
what the stream carries, is simpler: a refusal is then confirmed by a majority and known to every later
leader by the same path as an acceptance, and relays need to know nothing. The price is that a refusal, or
a transaction that only validates, takes as long as a write.

**Memory.** The window is a queue of hash tables that are dropped whole, so a recent snapshot looks at one
or two, and nothing is removed key by key. Past its budget it forgets keys but not which tables were written.
A plain horizon would have let one bulk load refuse every transaction in the cluster.

**Admission.** At first writers waited only once the median worker was 700 ms late. Then the log was
measured at over 700,000 rows a second, against about 220,000 for RocksDB alone on one core: by that
signal a bulk load would already have queued seconds of work ahead of every fresh read. Now the bytes not
yet applied may not exceed those applied in the last 500 ms. That rule is tested against a model of the
workers, and has not been tuned on a real cluster.
