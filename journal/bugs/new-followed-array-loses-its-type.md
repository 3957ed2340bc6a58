# A followed array of a domain over `citext` becomes text

**Status:** fixed

**Found by** an independent test of following. Lookups miss. An array of text also loses `COLLATE "C"`.

**Cause.** `catalog/shapes.sql` does not look through an array's element for its base type and collation.

**Fix.** An array of a domain becomes an array of the type beneath, whether that is built in, an enum or an extension's. An array keeps its collation.

**Cost.** None.

**Test.** `crates/weir/tests/upstream/rows.rs`: `an_array_keeps_its_collation_and_the_type_beneath_its_domain`.
