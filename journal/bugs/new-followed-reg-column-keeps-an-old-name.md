# A followed `regtype`, `regproc` or `regnamespace` kept a renamed object's old name

**Status:** fixed

**Found by** an independent test of following. Release 0.2 has it too.

**How it showed.** After `ALTER SCHEMA acme RENAME TO apex`, a `regnamespace` column still said `acme` in Weir.

**Cause.** Weir keeps such values as names, and watched the names only for columns of `regclass` and its array.

**Fix.** `upstream/src/catalog/object_names.sql` covers every `reg` type and `aclitem`, within domains, arrays and composites too. Each probe checks the kinds that some column uses.

**Cost.** Such a table is copied again whenever an object of that kind is made, dropped or renamed.

**Test.** `crates/weir/tests/upstream/identity.rs`: `a_value_that_names_an_object_follows_its_new_name`.
