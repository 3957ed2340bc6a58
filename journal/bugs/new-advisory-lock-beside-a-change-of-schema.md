# A block that waited for an advisory lock got `40001` beside unrelated DDL

**Status:** fixed. Release 0.3 has it.

**Found by** an independent record of requests (seeds 2101 and 2201 of the audit).

**How it showed.** A serializable block began with `pg_advisory_xact_lock`, and then read and wrote a row that the last holder wrote. It got `40001` if another session changed the schema while it waited, even by `CREATE ROLE`. No answer was wrong, and no write was lost.

**Cause.** Every query of no table counts as a look at the schema, and a commit that has moved past a change of what a look consulted needs its rows unchanged since that look. But every binding consults all roles, schemas, enums and domains.
The first guess, that the snapshot did not move to the grant, was wrong: it moved, and the commit then went back to the look.

**Fix.** The commit binds such a query again, under its own snapshot's catalog. If that gives the same plan, the look has shown nothing that is out of date (`session/src/transaction/schema_reads.rs`).
To skip only the queries that name nothing would have left out a key such as `'t'::regclass::int8`, and a function that takes the lock.

**Cost.** One more binding at the commit, and only if the schema has changed.

**Test.** `the_next_holder_goes_on_though_the_schema_has_changed_while_it_waited` in `crates/weir/tests/sessions/locks/advisory.rs`.
The audit then passed with seed 2201 and 20 faults, in one run without scenes on a busy machine. A seed does not repeat the timing.
