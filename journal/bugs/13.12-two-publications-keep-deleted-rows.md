# 13.12 Under two publications, deleted rows stayed

**Status:** fixed

**Found by** an independent test of migrations at the upstream.

**How it showed.** A partitioned table was published through its root with a filter, and also plainly. Weir copied all rows, and was sent only the
filtered changes.

**Cause.** Weir dropped the filter if any publication had none. PostgreSQL goes only by those that publish through the root.

**Fix.** Weir does the same, for lists of columns too. A table whose lists differ stops.

**Cost.** None.

**Test.** `crates/weir/tests/upstream/identity.rs`: `of_two_publications_the_one_through_the_root_counts`.
