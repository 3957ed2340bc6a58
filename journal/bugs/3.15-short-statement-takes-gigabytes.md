# 3.15 A short statement took gigabytes while it was bound

**Status:** fixed

**How it showed.** 10,000 calls of `to_jsonb(w)` on a row of 1,500 columns, 130 KB of text, took a worker of 512 MiB past 2 GiB.

**Cause.** A whole row, and `*`, were written out on no budget. A function of the catalog holds all its answers as one constant, which counted as one node.

**Fix.** Each column of such an expansion is charged to the statement's budget, and those constants by their bytes (`sql/src/limits.rs`). Beyond it the statement gets `54001`.

**Test.** `sql/tests/sql/limits.rs`, `what_a_short_statement_stands_for_is_charged_to_it`.
