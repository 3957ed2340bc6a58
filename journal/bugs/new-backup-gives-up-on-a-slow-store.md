# A backup fails if a shard is silent for 3 s

**Status:** open

**Found by** `the_largest_schema_is_restored_on_the_smallest_nodes`, once, on an overloaded machine.

**How it shows.** `weir backup` ends with "no replica of a shard is answering", and says that its folder is not a backup.

**Cause.** Its scans have the patience of any read (`READ_PATIENCE`), and it begins again only if its position is lost. Why the store was silent is not known.

**To try.** Begin again on `57P03` too. Not attempted.

**Expected failure.** None.
