# A monitor saw the hot keys of a view in a schema that was closed to it

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** `weir_hot_keys` gave a session token to a role that got `42501` from the view.

**Cause.** It tested only `SELECT` on the view.

**Fix.** It also needs `USAGE` on the schema and `CONNECT` on the database.

**Cost.** None.

**Test.** `a_monitor_sees_hot_keys_only_of_a_view_that_it_can_reach` in `crates/weir/tests/watching/monitoring.rs`.
