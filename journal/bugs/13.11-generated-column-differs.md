# 13.11 Generated columns got other values than the upstream's

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** `paid < due` over two `money` columns was false, and true at the upstream.

**Cause.** Weir computes generated columns, and did so over the text that stands for a type it lacks.

**Fix.** A table stops if a generated column has or reads such a type, or orders or folds text under a collation that Weir lacks. A copy also compares
each computed value with the upstream's.

**Cost.** Some tables stop whose values happened to agree, such as `lower(email)` under ICU.

**Test.** `crates/weir/tests/upstream/rows.rs`: `a_type_or_a_collation_keeps_its_meaning_or_stops_its_table`.
