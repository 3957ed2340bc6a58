# A `SELECT` with a `LIMIT` gave other rows than the same query in a `DELETE`

**Status:** fixed

**How it showed.** A transaction read `SELECT ... FROM jobs WHERE done LIMIT 100`, and then deleted the rows whose keys that query listed. They were
other rows, 19 times of 20. So it was with ties in an `ORDER BY`, with `FOR UPDATE`, and for pages by `OFFSET`.

**Cause.** The fix of 1.1 and 1.2 left the last limit of a `SELECT` free to keep any of the tied rows.

**Fix.** That limit gets the same order without ties as any other, unless the query reads a materialized view and locks no rows. It goes unsorted only if positions
alone tell its rows apart, as in a series.
A materialized view's ties are broken by its columns, an order that its indexes may not give. So a query that might leave such ties is bound twice. Only a read that is known to be
a transaction of its own leaves them: nothing came before it in its batch, and its `Sync` has arrived. All others run the form that breaks them, as does a statement that writes in its `WITH`.
At first pipelines and `READ ONLY` blocks were left out. But a pipeline may go on to write, and a block may compare a page with a count of the same query.

The first fix made some ordinary statements fail with `53200`, or read a whole table. Now an index gives the order under an `OFFSET` with no `LIMIT`. A sort whose offset and limit
come to 2,048 or more drops the rows that it cannot need, where it held them all. And a limit of rows that are all alike, as in `SELECT 1 ... LIMIT 1`, breaks no ties.

**Test.** `crates/weir/tests/sessions/guarantees.rs`: `a_client_deletes_the_batch_that_it_has_read` and `every_kind_of_transaction_keeps_the_same_tied_rows`. `crates/exec/tests/exec/costs.rs`:
`a_limit_or_an_offset_holds_no_more_rows_than_it_must` and `a_probe_stops_at_the_first_rows_of_any_index`.

**Cost.** A `SELECT` of tables with a limit pays what a subquery does (1.1). With no `ORDER BY` it merges the shards by primary key, and still stops early. If no index
gives the key's order among the rows that pass its tests, or that tie with the last one kept, all of those are read. So is all of a series that is joined to a table.
Where no index gives the order, a limit holds about twice the rows that it skips and keeps, and an `OFFSET` with no `LIMIT` holds all.
On 500,000 rows: `WHERE x > c LIMIT 10`, where only the last rows pass, walks the primary key and not the index of `x`, and takes 4 s for 1 ms (`ORDER BY x` avoids that).
`ORDER BY flag DESC LIMIT 10` reads all the rows that tie, in 1 s for 2 ms. `OFFSET 450000` takes 4 s for 0.5 s.
In a block or a pipeline, a limit on a materialized view pays what a subquery does: unless an index gives their order, it reads all the rows that tie with the last one kept. Its answer is still cached.
