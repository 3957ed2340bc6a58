# Same expression stops a partitioned table

**Status:** open

**Found by** an independent test of the fixes of following.

**How it showed.** A followed table stops if a partition spells a cast in a generated column otherwise than its root.

**Cause,** from reading the code. The new check in `upstream/src/catalog/shapes.sql` compares trees, which record whether a cast was spelled out.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/same_expression_stops_a_partitioned_table.py`, which is expected to fail.
