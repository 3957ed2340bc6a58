# 2.7 A `CHECK` was added over a row that breaks it

**Status:** fixed

**How it showed.** An index of the column was dropped, or finished, while the old rows were being checked.

**Cause.** Each shard's part was planned anew, and saw one shard of whichever index the planner chose. Parts that chose different indexes did not add
up to the table.

**Fix.** A check is divided by one named index: the primary key, or the unique index that is being checked. Only scans of that are narrowed, so any
other plan sees too many rows and never too few. The other indexes are kept from the planner. Foreign keys and `NOT NULL` go the same way.

**Test.** `tools/simulator/src/scene/commits.rs`: the scene `check-while-an-index-goes`.

**Cost.** A check scans the table even if an index could have answered it.
