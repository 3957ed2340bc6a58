# Streamed rows got other generated values than the upstream's

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** `x ^ 3` had other digits than on PostgreSQL 18. `upper` and `AT TIME ZONE` differed where Unicode and the zones were of other versions. A partition with an expression of its own got its root's.

**Cause.** Only a copy compared Weir's values with the upstream's ([13.11](13.11-generated-column-differs.md)).

**Fix.** The upstream confirms each batch, by evaluating the expression on the same inputs (`upstream/src/apply/generated.rs`). If it disagrees the table is copied, and the copy stops it. A table also stops if its partitions' expressions differ.
A list of functions that are the same everywhere would have had to leave out `lower`, and to be kept for each version.

**Cost.** One query at the upstream for each generated column and 2,000 changed rows. A write within a moment of renaming something that the expression names costs a copy.

**Test.** The first two in `crates/weir/tests/upstream/generated.rs`.
