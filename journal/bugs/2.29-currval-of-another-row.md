# 2.29 `currval` in an `INSERT` of several rows was of another row

**Status:** fixed

**How it showed.** Replies became their own parents, and `RETURNING currval(...)` gave the last id for every row.

**Cause.** Given values and defaults were computed in the table's order, rows were gathered before any was drawn for, and `RETURNING` was
computed after all rows.

**Fix.** Given values come first, as written. Projections are not merged if that reorders the uses of a sequence. Rows are not gathered if a
`currval` is among them, and one in `RETURNING` is read with its row.

**Test.** `tests/sql/volatile.slt`, "An INSERT of several rows computes each in turn".
