# An `UPDATE` could give two rows one key of a unique index, or lose one of them

**Status:** fixed

**How it showed.** The test of histories found it (seed 923118), with no fault. One `UPDATE` changed a row's primary key and kept its key in another unique index, and gave that key to a second row. It succeeded.
An independent audit then found that the key could be the primary one, as in `SET id = 1, u = u + 10`. One row then replaced the other, which was lost. A foreign key's action could make duplicates too.

**Cause.** Keys need be unique only at the end of a statement, so a row that gives up any key is first taken out. That freed the keys which it keeps too, and those were not checked when it was put back.

**Fix.** They are now checked against the rows that the transaction has written (`Writer::store`, in `exec/write/writer.rs`). Duplicates that are already stored stay: `GROUP BY ... HAVING count(*) > 1` finds them.

**Test.** `kept_keys` in `tests/sql/constraints.slt`, and `crates/exec/tests/exec/unique_keys.rs`, which judges 2,000 updates of three rows by the rule itself.

**Cost.** One lookup in memory for each unique key that such a row keeps.
