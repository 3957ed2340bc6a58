# One binary `regtype` stopped every backup

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** A role sent the oid of a type that Weir lacks. Each later backup failed its check, if the database had a type of its own.

**Cause.** The binary format skipped the test that text makes. And beside a user's types, a restore looked every `regtype` up as a name.

**Fix.** Binary input makes that test. A restore takes a number as it is, so rows that hold one already do no harm.

**Test.** `no_regtype_stops_the_backups_of_a_database_that_has_types_of_its_own` in `crates/weir/tests/backups.rs`.
