# Having a declared index serve its page

Four reads cost a table or a whole list, though an index had been declared for each. The figures are single runs on a busy machine, with one worker, and each is its own change's gain.

## An order in mixed directions

`ORDER BY pinned DESC, posted LIMIT 3` read all 60,000 rows that tie in `pinned`, since every declared index is stored in ascending order.

| Option | |
|---|---|
| Store a new index in its declared directions | The store can, as views' indexes show. But a reordered column cannot be part of a key, so unique checks, foreign keys and upqueries would lose the commonest index, `(user_id, created_at DESC)`. It would not mend the indexes that exist. Argued |
| A second, hidden index | Every write pays. Argued |
| **Turn within the scan** | Chosen. A run of up to 24 ties is sorted, and a longer one is read again from its other end (`exec/src/cursor/turning.rs`) |

It serves any directions and either place for NULL, with any index, which is more than PostgreSQL does. Of 96 orders and filters on 6,000 rows, no page of three reads 300.
A list that a join reads for each row does not turn, since merging plain lists is much cheaper.

A page with no key met a second fault. All the rows that tie in the first column are in one shard, so a few rows from each shard were not enough, and every shard was asked again for a whole page. Now only that list is.

## A partial index

`WHERE finished IS NULL ORDER BY queued LIMIT 1` read 70,009 rows, since a partial index held them all.

| Option | |
|---|---|
| Put the predicate's columns first | An index is sharded by its first column, so `deleted_at IS NULL` would put nearly a whole table in one shard. Argued |
| A computed index, as views have | It has a filter, and needs no new format. But a transaction that reads one conflicts with every write of its table, and queues are what partial indexes are for. Argued |
| Hold *at least* the predicate's rows, and let cells take any | A scan takes a longer head to begin with the rows of a shorter one, so it would skip rows. Argued |
| **Store exactly the rows that pass a sieve** | Chosen (`plan/src/sieve.rs`) |

The sieve is stored beside the predicate, and is not derived from it on each start. So no later release, and no rebinding of a function, can change which rows an index has.
The first sieve missed `IS NULL`, which the planner respells, and only the reproduction showed it.
A sparse index says that it has no key columns. Code that picks an index for an upquery, a foreign key or a follower then passes over it without knowing of sieves.

It costs something: a query that does not imply the condition has lost an index that it used to have, as in PostgreSQL. In the fuzzer's test of cost, `topic = 1 ORDER BY made` had been served by `(topic, made) WHERE state = 'open'`.

## Later pages of a ranking

From row 1,500 on, each of 20 pages counted all 102,500 votes again. A range with bounds is never kept, and a head stopped growing at 1,024 rows.
Any part of such a list costs as much as all of it. So a scan that passes its head now asks once for the longest head that a cell can have, of 16,384 rows or 192 KiB, and the pages come from that.
A list that an upquery can walk keeps its bounded pages, which are cheap. **Past that head each page still computes the key.** It would take cells for parts of a list.

## A queue behind its deleted rows

Taking the first of 985 jobs took 48 ms after 400,000 had been deleted, and 3.5 ms before. Segments hide that while the index is in memory (4 ms), so the reproduction had begun to pass. With rows kept in files it did not.

A compaction on demand frees nothing while the last seconds' snapshots hold the rows, and a busy queue always has new ones. So the engine remembers the long runs that reads have met (`store-rocks/src/gaps.rs`).
The trap is that a read sees an old snapshot: a span that is empty there may have had a put since. A span is therefore watched before it is believed.
The job then took 6 ms, and 6.8 before the deletes. A first version let any read use up a watch, so reads from one end of a list kept those from the other from ever learning.

## What is still refused

A partial index, or one on an expression, of a materialized view. Its text has to be stored for dumps, which takes a new field in every view's reader, and so a reload of any cluster that already has format 4.
