# Fuel for expressions, and leases for what a client keeps

## The problem

`repeat('a', 2000000) LIKE '%' || repeat('a', 1000000) || 'b'` took 10^12 steps on a thread that every client shares. No timeout could
end it, and twelve of them stopped every scan in the cluster. Reading the other functions found the same in `trim`, `jsonb` containment,
finding all matches of a regular expression, and any long `OR` of slow calls. Batches were counted in rows, so a thousand rows of a tenth of a
second each were as bad as one slow row.

Separately, a role with no grant could hold 800 MiB on a worker of 256 MiB, in cursors, in portals, or in the cache of plans.

## Time

| Option | Verdict |
|---|---|
| Look at a clock or a flag inside long loops | A view must retract the very error that it added, on another node and a day later. A clock gives neither. Argued. |
| Evaluate on a thread that can be abandoned | The work goes on, and the simulator has no threads. Argued. |
| Make evaluation asynchronous | Every parser and every product of big numbers would have to be, and a simple comparison would pay. Argued. |
| Count the work, as WebAssembly runtimes count fuel | Chosen. The count is a function of the expression and its row. |

The count is kept by the thread and not in the evaluation's context. It is spent deep in `types`, where there is no context, and a context with
a counter could no longer be copied or held across an `await`.

One count serves three ends. A row fails with `54000` at 2^29 units. A loop ends its batch at 2^20 and its page of the store at 2^24, and a
statement is cancelled between those. A shortcut (a page of a held key, a read on the thread that brought it, folding a constant, the leader's
redoing of an update) is an *attempt*: if it needs more than its allowance, its result is dropped and the general path runs.

A unit is meant to be a nanosecond. The rates were guessed, and then checked by running 50 kinds of call to the limit, in a lightly optimized
build. All but five took under 1.2 s of processor time. Four took up to 2.3 s. `to_char` of a long template took 13 s, and now pays 16 times as much.

The regular expression library cannot be interrupted. Charging its worst case, the text's length times the pattern's states for each match,
would refuse `regexp_replace(s, '\s+', ' ', 'g')` on 100 KB. So a long text is first walked through a lazy DFA that starts empty, which tells how
far each search will read. Compiling is charged to the row every time, or the outcome would depend on the thread's cache.

## Memory

Every function already called `check_size` before it built a large value. That call now draws on a lease, so the value is refused before it
exists. At the store a refusal is never part of the answer, because it depends on the worker and not on the rows.

A plan keeps a folded constant only if that is no larger than what it replaces. The rest are computed when the statement runs, on its
budget. Looking for more that a client can pile up found: rows computed ahead for a cursor, a view's answer behind a cursor, unnamed statements behind
portals and batches, the names of statements, a copy of the settings for each savepoint, long keys in a transaction's reads, plans far
larger than their text, and a query that ran on for ever after its client had left.

Peak resident size (`VmHWM`) in MiB of the largest node, on three workers of one thread and one voter. One run each, on a busy machine.

| | 128MiB: before | after | 256MiB: before | after |
|---|---|---|---|---|
| Four clients compute two values of 60 MB a row, at the gateway | 209 | 38, `53200` | 209 | 38, `53200` |
| The same in a filter, at the store | 375 | 39, `53200` | 377 | 38, `53200` |
| Eight clients stream rows of a sixteenth of `--memory` | 94 | 70, some `57P03` | 183 | 135, some `57P03` |
| Eighty clients stop reading answers of 3 to 6 MB | 118 | 111 | 136 | 134 |
| A write makes a view compute two values of 60 MB | 213 | **209** | 212 | 209 |
| The voter, while three clients commit a twentieth of `--memory` each, thrice | 126 | 99 | 261 | 223 |

The view's row is not fixed: a graph cannot take a refusal that depends on the moment. The voter had never returned its freed pages, because only
workers watched their resident size. It still holds several copies of each transaction in flight.

## An insert that did not fit

600,000 rows of one integer got `53200` with 1 GiB. Of about 630 bytes leased for each row, 280 were for remembering that its key was absent, until the
statement ended. New rows are now stored 8,192 at a time, and those keys forgotten after each part. The worker peaks at 349 MiB, and the voter at 212 MiB.
