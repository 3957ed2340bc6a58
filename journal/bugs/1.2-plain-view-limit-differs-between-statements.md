# 1.2 A plain view with a `LIMIT` had other rows in each statement

**Status:** fixed

**How it showed.** A transaction copied the rows of such a view, and deleted those whose keys it listed. 93 of 100 were lost. So it was with
the query written out twice.

**Cause.** The view was inlined before ties were settled, so its limit counted as the statement's outermost, as did that of the source of an
`INSERT`.

**Fix.** As for 1.1. Only the binder knows which limit is the last of a client's own `SELECT`, and it left only that one open: see [what became of it](new-a-select-kept-other-rows-than-its-subquery.md).

**Test.** `tests/sql/ties.slt`, "So does each statement of a transaction".
