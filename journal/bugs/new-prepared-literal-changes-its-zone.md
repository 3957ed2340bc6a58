# A prepared call read its literals in a later time zone

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** After `SET timezone`, a prepared statement that ended in `pg_notify` deleted other rows.

**Cause.** Its query is bound apart, and was not told the zone that the statement was prepared in.

**Fix.** Every such part now is.

**Test.** `a_prepared_call_keeps_the_instants_of_its_literals` in `crates/weir/tests/sessions/differences.rs`.
