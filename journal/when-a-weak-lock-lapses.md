# When a weak lock lapses

**The problem.** A [drain](locks-on-relations.md) may miss a weak lock, and that lock's transaction must then not commit. At first the grant named the workers that the drain had passed. That is right only if every other worker's answer stays true, and three times it did not: the worker [was behind the log](bugs/new-down-worker-locks-by-a-stale-head.md), [had restarted since](bugs/new-table-lock-passes-a-restarted-worker.md), or [was no member](bugs/new-table-lock-passes-a-rejoining-worker.md).

## Options

| | Why not |
|---|---|
| Grant no weak lock until the worker is a member and has a fresh head | A list of cases again. It also misses a commit that is still on its way when the next process answers |
| Register each process in the log, and name in the grant those that answered | An entry for each start, and safety still rests on the drain |
| Count all grants, and refuse a commit that has not seen the last | A busy `LOCK TABLE` on one table would starve the commits of all others |
| Keep the last few grants | An idle transaction would fail after that many, on any table |
| **Keep the last grant of each mode on each relation** | Chosen |

These were argued, and only the last was built.

## The design

The cluster's state numbers the grants (`cluster/src/grants.rs`). A commit request lists its weak locks, with the count of grants in a state where they were still good. The leader refuses it if a later grant to another transaction is in their way. No worker, clock or answer is part of that rule, so a drain only spares transactions a failure.

A load passes two kinds of holder on purpose: another `COPY`, and a statement that is waiting for the load's own transaction. Its grant says so, and is kept apart from the others so that it hides none.
The grants on a dropped relation are forgotten after 1,024 more, and a lock on a missing relation counts as lapsed from then on.

## A wrong guess

We took the restarted worker's stale head for impossible, since every statement proves its snapshot fresh. Twelve runs with one voter and one thread, and 120 simulated seeds, showed nothing. But the lock is taken when the statement is parsed, which needs no proof. With the voters paused while the worker starts, it shows at once.
