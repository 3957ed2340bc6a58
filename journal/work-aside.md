# Work that cannot pause

**The problem.** Law 12 says that nothing waits behind a neighbour, but only fills kept to it. We read a cached view over and over on a worker of one thread, while
another client sent each statement below. The figures are that reader's longest wait in milliseconds, in one run each on a busy machine, where an idle worker gave 1 to 3.

| The neighbour | Before | After |
|---|---|---|
| One costly row, in a query, a constant, a check or a stored sum | 287 to 635 | 1 to 2 |
| Planning 90 joins; 512 copies of a `WITH` query | 85; 44 | 9; 3 |
| A script of 3,000 small statements | 87 | 1 |
| A hash join of 2M rows; an ordered `string_agg` of 500,000 | 465; 828 | 4; 5 |
| Inserting, updating or deleting 300,000 rows | 131 to 261 | 12 to 19 |
| A parameter of 50 MB of text, or a long array or document | 166 to 330 | 5 to 11 |
| Reading beside 200,000 own rows, and rolling them back | 68 | 1 |
| `COPY` of a million rows | 471 | 48 |

We knew of the first two. The rest showed that expressions were the lesser part: any statement that holds much must at some point grow a hash table, pack a commit or free its rows.

## Options

| | |
|---|---|
| Start again on another thread, as fills did | A query may have sent rows by then, and a write has drawn from sequences. Argued. |
| Hand the runtime's thread over (`block_in_place`) | Nothing bounds the threads, a runtime of one thread cannot do it, and connections that share the task would still wait. Argued. |
| Send copies of the row and the expression to another thread | Planning, the upkeep of stored tables and commits each borrow other things, and would each need a way of their own. Argued. |
| **Poll the whole task on another thread** | Chosen. A connection already owns all that its work borrows, so nothing is copied and no unsafe code is needed. |

Work asks for that by awaiting `aside::run` (`types/src/aside.rs`), and the wrapper around its task obliges (`dataflow/src/aside.rs`). There are two reasons to ask.

**A piece of work has proved long.** A row, a parse or a plan is first attempted on one slice of fuel. If that runs out it is done again aside, so at most a slice is wasted. A cursor keeps
its row and says that it is pending. The attempt's draws and random numbers are put back: otherwise a sequence would skip, and of rows that are costly half the time only a quarter would be.
Planning had no fuel. It now pays by guesses for each byte, operator and node, which only an attempt is held to.

**A statement has spent eight slices.** It then does all the rest aside, a slice at a time, and still waits for its turn between them. We first meant to mend each long step by itself, and counted a dozen
before we stopped. Fuel bounds what a statement can have come to hold, so this one rule covers them.

A worker has three more such threads than it has for clients. The serving thread's time for a hit, a fill, a one-off read, an insert and a statement sent as text changed by -4% to +2%,
where two copies of one binary differed by up to 10%. A join or a grouping of 2M rows takes a quarter to a half longer, since it changes threads at every slice.

## What went wrong

A query could go round for ever. Its attempt ended just short of a slice, the slice aside inherited that count and ended before it reached the row, and the next was an attempt again.
The first tests missed it because their rows asked for all their fuel at once. A slice aside now starts from nothing.

## What is left

- A large commit is still copied and checksummed in one piece as it is sent, and as it comes down the stream. A long message is received and freed in place.
- A large transaction is freed in place if an error or a lost connection ends it, and so is what `ROLLBACK TO` undoes.
- The threads aside are shared. Enough costly rows at once delay every long statement, large commit and schema change, each time by up to a row's second. A long statement that is cancelled must wait for one to end on.
- The leader derives a write again in place, for up to 16 slices. Writes are checked in order, so another thread would not let any other pass.
