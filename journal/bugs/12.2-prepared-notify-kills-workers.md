# 12.2 A prepared `pg_notify` killed its worker after a migration

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** `SELECT *, pg_notify(...)` panicked once its table had lost two columns. Other changes sent values under the wrong types.

**Cause.** The query of its arguments was bound anew, but its rows were split by the old number of columns.

**Fix.** The query's columns are compared with those that the client knows, before it runs. If they differ, it is outdated like any other statement.

**Test.** `crates/weir/tests/sessions/admission.rs`, `every_way_in_follows_a_change_as_postgresql_does`.
