# A spare index is left on a followed table

**Status:** open

**Found by** the random migrations of an upstream, in one of four runs with `SEED=90211 MIGRATIONS=200`.

**How it showed.** After the cutover a table had a plain index, `weir_displaced_N`, that the upstream lacked. Its rows and constraints were right.

**Cause,** from reading the code, and not confirmed. An index counts as the upstream's only while the table's record lists its name. `build` in `upstream/src/indexes.rs` makes it by a later statement, which goes by names.
If the table is copied again or renamed in between, the record may no longer list it, and it passes for a user's own.

**Fix.** None has been tried. The record could be checked in the entry that declares the index.

**Test.** None: no way has been found to force that order.
