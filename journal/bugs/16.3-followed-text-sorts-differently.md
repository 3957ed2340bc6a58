# 16.3 Followed text sorted differently, with no error

**Status:** fixed

**Found by** following a database in `en-US`, as a new user would.

**How it showed.** `ORDER BY name LIMIT 1` gave `Bob` for `alice`, and `name < 'b'` counted two rows for one. The `max` of a `money` column was `$9.00` for `$100.00`.

**Cause.** A followed column kept no trace of a collation or a type that Weir lacks.

**Fix.** Tables and columns are [marked](../collations-of-an-upstream.md), and the binder refuses what would go by a mark.

**Cost.** Such a query needs `COLLATE "C"` or a cast to text, or a subscription that asks for `C`.

**Test.** `crates/weir/tests/upstream/collations/`.
