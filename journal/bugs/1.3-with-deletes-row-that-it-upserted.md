# 1.3 "Upsert these and delete the rest" deleted rows that it had upserted

**Status:** fixed

**How it showed.** Run twice in one transaction, the statement left no rows at all.

**Cause.** Whether an earlier write of the statement had written a row was judged by comparing values, so a write that left the row equal
did not count.

**Fix.** It is now judged by the transaction's list of writes. `ON CONFLICT DO UPDATE` of such a row fails with `21000`, as in PostgreSQL.

**Test.** `tests/sql/chains.slt`, "A row counts as written".
