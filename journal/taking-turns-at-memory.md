# Taking turns at memory

**Problem.** Long fault runs on workers of 256 MiB ended on two errors: `53200` for a small query or a write of 200 rows, and `40001`
for a lone statement. Reading the code gave one cause for both. When the process is near `--memory`, the pool refuses every lease beyond a
quarter of itself, and whole views can hold that quarter alone, so statements had nothing. A `COPY` was staged as a load if it needed more than was
available, which was then true of three rows; and a load is a migration, which can conflict. The runs themselves did not say which statement
failed, so that link is argued, and then shown by a test that fills a worker and sends a `COPY` of one row.

**The wrong guess** was that a `COPY` in the extended protocol is a batch that cannot be run again. The checker's driver sends a Sync
with its Execute, so its `COPY` runs alone. Batches with a `COPY` did have that gap, and it is closed too.

**Options.**

1. *Tell whoever is crowded out to retry.* Built earlier, and taken back (`c9858e1`): nothing added up a statement's leases, so one that
   could never fit was told to retry without end.
2. *Have a lease wait.* Argued. Every operator would have to await its allocations, and two half-grown statements wait for each other.
3. *Run again alone, under a lock.* What lone writes did. Nothing stopped newcomers from taking the room, and one failure made
   all that followed queue.
4. *Run again with a reserve, four times larger each time.* Built.

A session's leases are charged to an account, so a refusal says how much the statement needed and how much others had. The statement lets go,
and gathers a reserve in a first-come line. The line is held only while gathering, so small statements still run side by side. A reserve is kept
from other statements but is not counted in the pool, or it would be mistaken for memory that the process already has. After at most four
reserves a statement has seven eighths of the budget, and only then is `53200` its own fault.

Turns are no use against other kinds of work, so a quarter of the statements' budget is granted whatever the pool says.

**Costs.** A statement can run up to six times. A query that has sent [more than a few rows](bugs/new-small-read-shed-after-its-first-rows.md) cannot run again, and gets `57P03`. Nothing here was timed;
`tests/memory.rs` passes unchanged.

## The rules in full

[The manual](../docs/limits.md#memory) has what a user meets. These are the finer rules, each of which a bug or a measurement asked for.

A one-off query streams. Statements share about a third of `--memory`, and one gets `53200` only if it does not fit with seven eighths
of that to itself. One that others crowd out waits for its turn and runs again: a lone write for as long as it takes, and a read, or a write
in a transaction that holds rows already, for 20 s before it gets `57P03`. A read that has given out over 64 KiB of rows gets `57P03` at once. One that has given out less goes on after them, if its next run begins with the same rows.

A running statement is counted at 96 KiB, and about 1.4 KiB for each word of its text. Up to a sixth of `--memory` of them always run, or 24 MiB if that is more. Further ones start in turn while the worker has memory
to spare, and get `57P03` after waiting for 30 s. A plain `ROLLBACK` never waits for that. A plain `COMMIT` waits only if it has changes, and goes on instead of being refused. A reserve of a quarter as much lets a few statements of each role pass the line, and a few more of its
transactions that have read, and of those that have written.

Reads of very large rows take turns to bring them from the store, and get `57P03` after waiting for 20 s. A large value is counted before it is built, at three times its size. Cursors, named portals and savepoints draw on the statements' share too.
Cached answers and rows of over 8 KiB take turns at the room for what is being sent. A read whose answer has had none for 3 s is run as a one-off query, and a row that has had none for 30 s gets `57P03`.
A row waits only if half the statements' share is taken too, and one of up to 64 KiB never waits behind longer ones.
A client that is slow to read is charged to the statements' share after 2 s. If that is full, it is disconnected once others wait for its room, or at once if it holds over 1 MiB. A query or a write that has run for a second
is cancelled if its client closes the connection, or only its sending half.

Connections, their settings and their prepared statements share about a sixth of `--memory`. Beyond that a new connection gets `53300`, and
a new prepared statement `53200`. Connections that prepare the same text share most of its cost. Unnamed statements of over about 20 words have as much again while their connections are idle, and one that had no room is parsed again when it is used. If its text is over 32 KiB it gets `53200` instead. Its portal then draws on the statements' share, and is forgotten if it has ended or that is full. Their buffers have half as much again,
and are kept small beyond it. A pipeline's reads of views overlap, 256 at a time, but an answer of over 128 KiB is fetched only in its turn,
and so are the reads behind one that has waited for 3 s.
