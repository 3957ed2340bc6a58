# A query of tables failed for good once a view that served it was dropped

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** After `DROP MATERIALIZED VIEW`, a query that named only tables got `42704`, on new connections too.

**Cause.** Such a query has further plans for when its parameters are a view's constants. Only its general plan counted in deciding whether a new catalog could change it.

**Fix.** All its plans count, also for the tables that it reads and for its fingerprint.

**Test.** `crates/exec/tests/exec/carried.rs`, `a_query_is_planned_again_when_a_view_that_served_some_of_its_parameters_is_dropped`.

**Cost.** None.
