# A staged `COPY` took a row that no transaction could delete

**Status:** fixed

**How it showed.** A row of 70 MiB, or of 24 MiB beside a node of 128 MiB, was refused by `INSERT` but loaded by `COPY`. Every `UPDATE` or `DELETE` of it then failed, and only `TRUNCATE` removed it.

**Cause.** A staged load bypasses the log, and so its limit. A delete sends the whole old row through the log.

**Fix.** Each staged row is held to the limit on a transaction (`worker/src/migration/size.rs`). Values that equal the default of an added column do not count, so a row that has grown by one can still be restored.

**Test.** `weir/tests/memory.rs`, `a_staged_row_is_no_larger_than_a_transaction_could_delete`.

**Cost.** A restore into a cluster with a node too small for one of its rows gets `54000`, which names the node. An `UPDATE` sends the old row and the new, so it still needs a row of at most half the limit.
