# `(a, b) IN` mixed the rows of a subquery that draws or locks

**Status:** fixed

**Found by** an independent test of the answers.

**How it showed.** Under an `OR`, a subquery with the rows (1, 2) and (2, 1) matched (1, 1), and a `DELETE` removed the wrong rows.

**Cause.** Each column was gathered into an array of its own, which was sorted by its own values.

**Fix.** All the arrays are sorted by the whole row.

**Test.** The end of `tests/sql/subplans.slt`.

**Cost.** None.
