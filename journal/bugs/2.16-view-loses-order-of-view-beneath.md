# 2.16 A view over a materialized view lost that view's order

**Status:** fixed

**How it showed.** `SELECT id FROM by_score LIMIT 3` gave other rows once it was made a view.

**Cause.** A definition saw only the visible columns of the view beneath, and so not what that sorts by.

**Fix.** It sees them all. It is bound again whenever the view beneath is replaced.

**Test.** `tests/sql/ties.slt`, "A view keeps the order".

**Cost.** A view over an ordered view now also reads what that sorts by.
