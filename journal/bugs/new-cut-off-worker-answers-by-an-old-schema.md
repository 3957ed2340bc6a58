# A worker that was cut off answered a query of no table by its old schema

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** After a `REVOKE` and a migration had returned, `has_table_privilege`, `to_regclass` and `enum_range` gave their old answers there, even at `strict`. An open transaction's `nextval` waited for the link, and then drew with the revoked right.

**Cause.** A query that reads no table takes no proof of freshness, and was bound by whatever the worker knew.

**Fix.** If its binding has asked about the schema, or has found any object in it, such a query first waits until the worker has heard of every completed change (`session/src/read.rs`). So does `EXPLAIN`. `SELECT 1` is still answered at once.
`SET ROLE` does not wait. It gives nothing away, since each statement that has a right to check also checks the role.

**Cost.** On a worker that is cut off, such queries get `57P03`.

**Test.** The scene `schema-read-while-cut-off` of the simulator.
