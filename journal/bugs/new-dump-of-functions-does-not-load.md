# Dumps of functions did not load

**Status:** fixed

**Found by** an independent test of clients. `pg_dump` wrote empty bodies, or put statements in an order that failed.

**Cause.** A body was restated under the dump's empty path, and a failure gave NULL. `pg_depend` lacked what inlined bodies name, and the key that a body groups by. A later overload could take a view's call.

**Fix.** A body is restated by its maker's names, and a failure is an error. `pg_depend` has those rows. Arguments are cast where a call would be resolved otherwise.

**Cost.** `pg_depend` binds each standard body. PostgreSQL's own dump of a view over a quoted body can still be in an order that Weir refuses.

**Test.** `a_dump_of_functions_loads` in `crates/weir/tests/dumps/mod.rs`.
