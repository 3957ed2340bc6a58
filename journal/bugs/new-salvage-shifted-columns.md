# `weir salvage --checkpoint` printed the old columns after a migration

**Status:** fixed

**Found by** an independent test of the operator's tools. After `DROP secret, ADD bio`, the recipe gave 484 rows the dropped secret as their name.

**Cause.** It took the table from the checkpoint's own catalog.

**Fix.** Every row is printed by the catalog of the newest store. A column's number is its identity, so an old row reads as it would in that store. See [the design](../salvage-decides.md).

**Cost.** None.

**Test.** `the_recipe_keeps_later_writes_and_gives_old_rows_the_present_columns`, in `crates/weir/tests/disks/lost_chunks/salvage.rs`.
