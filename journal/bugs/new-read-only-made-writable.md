# A transaction that had read as `READ ONLY` could be made to write

**Status:** fixed

**How it showed.** `SET TRANSACTION READ WRITE` was accepted after a query, or inside a savepoint, where PostgreSQL says `25001`. And `READ ONLY` outlived the `RELEASE` of the savepoint that it was set in.

**Cause.** The mode was a plain setting of the transaction.

**Fix.** Both are as in PostgreSQL.

**Test.** `tests/sql/transactions.slt`, "A transaction that has read as one that cannot write stays so".
