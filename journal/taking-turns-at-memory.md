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
