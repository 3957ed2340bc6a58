# Replacing or dropping a column under a view stopped its table, or another

**Status:** fixed

**Found by** an independent test of following. Reads got `55000` until the view was dropped.

**Cause.** Columns were paired only in their order, so an heir in another place could not serve. And a view that could not be bound refused every change beneath it.

**Fix.** Old and new columns exist side by side for a moment, and each view passes to the heir. One that goes by the order of columns is disabled instead. A view that already fails is no obstacle to a subscription.

**Cost.** None.

**Test.** `a_view_passes_to_the_column_that_has_taken_the_name_of_its_own`, `a_view_that_cannot_be_read_stops_no_other_table_beneath_it` in `crates/weir/tests/upstream/schema.rs`.
