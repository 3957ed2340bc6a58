# Suspicions in SQL, views and transactions

An independent audit left some suspicions, and named probable victims of the bugs that it found. Each was tried on a cluster, beside PostgreSQL 15 where
that has an answer. So were variants of the fixes. "Held" means that an attempt found nothing, unless it says that the code was only read.

| What was suspected | Outcome |
|---|---|
| 30,000 tests on one view overflow the stack | Held |
| A window with a quoted name breaks a restore, or a widening beneath it | Held |
| A stored join over rows of 100 kB is never built | Held: it is built, and is right |
| Builds and moves of windows exceed their memory on large arrays | Held |
| A rebuild after `TRUNCATE` or a staged `COPY`, or a large block, starves beside a busy row | Held |
| 600,000 rows that expire within seconds hold up the other windows | Held: their slowest read took 0.9 s |
| An amended update misleads a stored join by permuted, polymorphic or absent keys, or the tables above it | Held |
| It drops the read by which a new foreign key was checked | Held, only read |
| A build of over an hour gets a second builder, which takes its rows away | Held, only read: the rival's corrections are refused |
| The check of a foreign key goes by an index that comes or goes | Held |
| A shared commit of over 64 MiB fails all its writers | Held |
| A reply fails after its commit, at a late `Sync` | Held |
| The 32-bit ids of objects run out | Not tried: it takes 66 million transactions with DDL |
| A partial index is made though its predicate fails on an old row | So it is, but no write fails for it, and no answer differs |
| Chains of writes with `ON CONFLICT`, cascades and savepoints; volatile subqueries; `currval`; odd input to `COPY` | Held |
| Index bounds across types, zones and orders; constants with the same bytes; groups that are computed in parts | Held |
| The keys of long numbers sort wrongly where they turn binary, or are abbreviated | Held |
| A client hangs for a reply that is held back; a pipeline reads at two positions, or goes back | Held |
| A change of the schema loses a deferred check; stored tables go wrong across widenings, truncations and savepoints | Held |
| Values of two types are assigned or compared otherwise than in PostgreSQL | Held, but for `USING`: [fixed](bugs/new-using-compares-in-the-common-type.md) |
| `READ ONLY` is given up after a read | [Fixed](bugs/new-read-only-made-writable.md) |
| The groups of a regular expression | [Fixed](bugs/new-groups-of-a-match.md) |
| The order of an array through other joins | [Fixed](bugs/new-order-through-outer-joins.md) |
| Other operands that a condition should shield | [Fixed](bugs/new-filter-shields-too-little.md) |
| Other widenings that change a constraint | [Fixed](bugs/new-padding-after-widening.md) |
| Names that PostgreSQL would have generated | [Fixed](bugs/new-long-names-cut-otherwise.md) |
| Keys that are declared twice, and other generated names | [Fixed](bugs/new-dropped-constraint-still-holds.md) |
| Two overlapping changes of the schema give what neither order does | [Fixed](bugs/new-index-of-whole-rows.md) |
| So do a write and a new foreign key | [Fixed](bugs/new-late-action-fits-no-order.md) |

Some differences were left, since PostgreSQL's own behaviour there follows from its plan: which draws of `nextval` are skipped, when a write in `WITH` runs,
and whether the default of `lag` is computed for rows that do not need it. And a statement that was rolled back to a savepoint is not tested against a constraint that is added later.
Two more were fixed later: [a deferred key that is renamed](bugs/new-key-deferred-by-its-old-name.md), and [`nextval('s'::text)` in a default](bugs/new-sequence-named-by-text.md).
