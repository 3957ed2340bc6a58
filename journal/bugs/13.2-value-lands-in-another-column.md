# 13.2 Values landed in another column, or under another label

**Status:** fixed

**Found by** an independent test of following under faults.

**How it showed.** One transaction added a column, filled it, renamed it, and added another under the first name. The values went to the second.

**Cause.** A change has the names of its own day, and Weir looked those up among the definitions that it happened to have seen. A new applier had seen
none.

**Fix.** Columns are traced by their count and order, and never by name. A label is trusted only if it cannot have swapped with another. Otherwise the
table is copied again, as it is if a term ends before it has caught up with a migration. See [following by identity](../following-by-identity.md).

**Cost.** A busy table is copied again if one migration both drops and adds columns, or if it takes a new enum at once.

**Test.** `crates/weir/tests/upstream/identity.rs`: `a_value_stays_in_its_column_when_names_are_used_again`.
