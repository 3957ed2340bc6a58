# 13.19 A table that was renamed and made again was missing for a second

**Status:** fixed

**Found by** an independent test of migrations at the upstream.

**How it showed.** A strict read got `42P01` for a name that the upstream had at every commit.

**Cause.** The rename was followed at once, but the new table only after the next poll had published it.

**Fix.** The applier publishes new tables itself, and makes an empty, unreadable table in the entry that frees the name.

**Cost.** None.

**Test.** `crates/weir/tests/upstream/identity.rs`: `a_name_that_passes_to_a_new_table_is_never_missing`.
