# The copy of a column passed writers that PostgreSQL would have waited for

**Status:** fixed

**How it showed.** An independent audit replaced a column by add, copy and drop, and found more older writes that committed and were not in [the copy](new-copies-that-did-not-wait.md):

1. A transaction had only read the table, and wrote it just after the copy. If an everyday `UPDATE` had filled the column meanwhile, the copy passed it even once it had written.
2. A migration's block read the rows, and its client sent them back one by one. Or the copy deleted the rows and inserted them again.
3. A lone statement was still running.
4. A `COPY` was receiving rows on a worker that did not answer. Nothing refused it if it was staged, or was its transaction's first statement.
5. A writer was passed to avoid a deadlock, and was not refused.
6. A block had taken precedence for its copy to one column, and so did not wait before its copy to another.

**Cause.** A copy knew only the transactions that had written, and a worker remembered for good that it had found none. Only an ordinary commit looked for the rival of a copy.
Precedence spared a block all waits for a table after any one of them.

**Fix.** In `worker/migration/copies.rs`. A copy in bulk asks for itself, and waits up to 3 s for older readers that may write. In a transaction with DDL, a write to a table that its queries have scanned is a copy,
and so is a delete and insert anywhere. Running lone writes are waited for. A `COPY` looks for the rival when its rows have come, and a load before it is published. A copy that passes a waiting writer commits as its rival.
Precedence spares a block only a table of which it has waited for every open writer. It does that at its first copy in bulk from a table that it has given a column, since a wait under precedence lets the writers defeat it.

Two kinds of write are still not in the copy: that of a reader which stays idle for longer, and one whose column a client copies in a transaction without DDL. Each has the effect of a transaction that began after the copy, which is a serial order.
To wait for them or to refuse them, an application's own statements would have to wait for idle transactions, or fail them.

**Test.** `crates/weir/tests/migrations/copies.rs`.

**Cost.** The first copy in bulk that a worker runs to a new column takes 3 s longer if an older reader of its table stays idle. A lone write takes a lock that its worker's sessions share, twice.
A block that copies within a busy table, and only then adds a column to it and copies again, can get `40001`.
A lone `COPY` that a copy has missed gets `57P03`. The call between workers has changed.
