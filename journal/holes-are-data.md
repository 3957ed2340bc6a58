# The graph: keys hold keys, and holes are data

**Superseded** by [pulling answers](pulling-answers.md). `3a4b18c` has this design.

## The problem

Partial state goes wrong where a fill meets a change. Noria and ReadySet send fills down paths of their
own, so every operator has a second protocol (unions buffer and patch replays, joins discard and ask
again), and evictions must chase down whatever depended on a dropped key. Their histories show years
of double counts and lost writes in exactly those places. We wanted one protocol.

The options below were weighed by argument; only the chosen ones were built.

## The choices

**Who may evict.** If any operator may drop a key, it must then find everything derived from it, through
joins whose keys differ on each side. Instead a cell *holds* the cells that it consulted, empty ones
included, and only a reader's cell is ever evicted. "Holes flow down" then needs no code. The price is
that a held answer keeps all its ingredients: see [the cost of a held key](cost-of-a-held-key.md).

**What a fill is.** A delta from nothing, on the path that changes take. Whether a key is complete is a
count of unanswered upqueries that flows down beside the rows, like the count of failed expressions. A
half-filled key may divide by zero; the failure is retracted with the hole, and nobody sees it.

**Diamonds and self-joins.** In a round, each operator runs once, after its inputs, on the sum of what
they sent. Everything above a running operator has settled, so it can hold a new key there and read it
at once. A join therefore keeps no copy of its right side.

**A change whose partner is a hole.** Fetching ahead needs a guess; evicting the key throws away all
its other ingredients. The key lags: it is incomplete until the partner comes, and no other key waits.

**When an upquery gets its position.** When it is handed out, not when the miss happens. A fan-out that
waits its turn then buffers nothing, and never asks for a position that the store has forgotten.

**`since`.** An answer dates from the last change that reached it, or from the end of its fill. Proving
an earlier date for a fill would take a position in every cell, to gain about one round trip.

## How we know

`tests/dataflow/random.rs` runs random plans, keyed and whole, against a naive evaluator, under random
writes, evictions, views coming and going, and replies that are late, reordered, repeated or abandoned.
Its first run with real aggregates found one bug, in the byte count of a removed view. After that 48,000
seeds (2.8 million answers that had rows or an error) found none, which made us doubt the test. So we
broke the code in ten ways, one at a time:

| Deliberate bug | First seed that failed |
|---|---|
| A waiting leaf drops changes | 0 |
| A change does not move `since` | 0 |
| A window misses its upper edge | 0 |
| A join keeps a dropped partner's holes | 1 |
| A reply to an evicted fill is accepted | 8 |
| A timeline keeps one row too few of each partner | 35 |
| A shortcut never falls back | 98 |
| A timeline's partners are cut in spite of ties | 202 |
| A shortcut trusts rows tied with its prefix's last | 215 |
| A short prefix asks again only when it is empty | 905 |

The default is 1,500 seeds. The last line says that top-k is where more would pay.

One bug it could not find, because its values are integers, came from reading: a group showed the
spelling of its first row (`1.0` or `1.00`) even after that row had gone, so two copies of a key could
differ. A group now counts its spellings and shows the least.
