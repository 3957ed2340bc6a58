# The upgrade from 0.1 forgot `COLLATE "C"`

**Status:** fixed

**Found by** an independent test of the operator's tools. A view no longer equalled its query, and a column gave other cases. An upsert that named a partial index by `lower` got `42P10`.

**Cause.** 0.1 knew only ASCII's cases, and kept no trace of the clause. The upgrade kept that meaning for checks and partial indexes, and gave Unicode's to everything else.

**Fix.** A cluster that comes from 0.1 keeps `C` as its default collation, as an upgraded PostgreSQL keeps its locale. Its backups keep that too.
We first meant to mark every old column `C`. But `lower(email) = lower($1)` would then have used one collation on each side, and missed its own row.

**Cost.** Such a cluster has Unicode's cases only where an expression says `COLLATE "C.utf8"`, and `lc_ctype` does not show it. One that 0.2 has already upgraded stays as it is. A field of the catalog, in format 3.

**Test.** `a_cluster_that_comes_from_release_0_1_keeps_its_collation` in `crates/weir/tests/backups.rs`.
