# Computed indexes

A view such as "the stories of a tag, by `score / age`" cannot be found by an upquery: no index of the table has that order. It used to be a stored
table, whose rows the writer derived and sent through the log. With those gone, something still has to be on disk in that order.

## The choice

| | Log bytes | A row that fails | Backfill, repair, loads |
|---|---|---|---|
| A hidden generated column, and an ordinary index | more, on every write | fails the write | a rewrite of the table |
| The writer derives the rows, as for a stored table | twice the row | suspends the whole view | a build through the log |
| **Each replica computes the entry from the changed row** | none | see below | as for any index |

The first two were argued, not built. A change carries the whole old row and the whole new one, so a replica needs nothing else (`store/src/computed.rs`).

## A replica cannot refuse a write

Three ways to treat a row for which an expression fails:

- *Leave it out.* A read that should have raised an error would give an answer. That is wrong.
- *Mark the index as broken.* One row would make every key's read a scan.
- *Keep a record of the failure where the row would be,* with as much of the key as could be computed. This is what is done. A read that may have wanted
  the row computes from the table, and so raises the error or not as the query would. When the row is mended, the record goes.

An expression that raises an error has no value. One that runs out of fuel has a value that is unknown, so if it is the first column, every shard records it.
Fuel may be counted otherwise by another release, and the entry that a change removes must be the one that was added. So for a row that is anywhere near
the limit, both the entry and the record are removed.

**Tests.** `crates/weir/tests/migrations/narrow.rs`, and the simulator's check that replicas converge.
