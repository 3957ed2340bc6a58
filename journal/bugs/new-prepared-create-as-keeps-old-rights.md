# A prepared `CREATE TABLE AS` was checked against relations that had gone

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** For a plain role it got `42P01` or `42501` for good, once its source had been replaced or after `SET ROLE`.

**Cause.** The session checked the privileges of its last binding before it made the next.

**Fix.** They are checked as it is bound again, as for any query.

**Test.** `a_prepared_create_table_as_has_the_rights_of_the_day` in `crates/weir/tests/sessions/bindings.rs`.
