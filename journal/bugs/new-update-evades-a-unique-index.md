# An `UPDATE` could give two rows one key of a unique index

**Status:** fixed

**How it showed.** The test of histories found it (seed 923118), with no fault. One `UPDATE` changed a row's primary key and kept its key in another unique index, and gave that key to a second row. It succeeded.

**Cause.** Keys need be unique only at the end of a statement, so a row that gives up any key is first taken out. That freed the keys which it keeps too, and those were not checked when it was put back.

**Fix.** They are now checked against the rows that the transaction has written (`Writer::store`, in `exec/write/writer.rs`). Duplicates that are already stored stay: `GROUP BY ... HAVING count(*) > 1` finds them.

**Test.** The end of `tests/sql/constraints.slt`.

**Cost.** One lookup in memory for each unique key that such a row keeps.
