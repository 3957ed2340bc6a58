# A `SELECT` with a `LIMIT` gave other rows than the same query in a `DELETE`

**Status:** partly fixed

**How it showed.** A transaction read `SELECT ... FROM jobs WHERE done LIMIT 100`, and then deleted the rows whose keys that query listed. They were
other rows, 19 times of 20. So it was with ties in an `ORDER BY`, with `FOR UPDATE`, and for pages by `OFFSET`.

**Cause.** The fix of 1.1 and 1.2 left the last limit of a `SELECT` free to keep any of the tied rows.

**Fix.** That limit gets the same order without ties as any other, unless the query reads a materialized view and locks no rows. It goes unsorted only if positions
alone tell its rows apart, as in a series.
Still open: the last limit of a read of a materialized view. Its ties would be broken by all of the view's columns, an order that the view's indexes do not give.

**Test.** `crates/weir/tests/sessions/guarantees.rs`: `a_client_deletes_the_batch_that_it_has_read`.

**Cost.** A `SELECT` of tables with a limit pays what a subquery does (1.1). With no `ORDER BY` it merges the shards by primary key, and still stops early. If no index
gives the key's order among the rows that pass its tests, or that tie with the last one kept, all of those are read. So is all of a series that is joined to a table.
An `OFFSET` with no `LIMIT` sorts all its rows in memory, as an `ORDER BY` does.
