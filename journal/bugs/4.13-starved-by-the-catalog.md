# 4.13 A large write or migration never committed while unrelated parts of the catalog kept changing

**Status:** fixed

**How it showed.** An `UPDATE` of 150,000 rows never ended beside `CREATE` and `DROP` of another table, nor a migration beside a loop of `ALTER ROLE`. Neither the migration nor a large `INSERT` that was bound again and again heeded a timeout.

**Cause.** Any change of the catalog had the leader derive a write again, which takes more fuel than it has. A lone write had to be bound to the very latest catalog. And a declaration had to win a race for the catalog, with no precedence.

**Fix.** A write is derived again only if a table that its upkeep goes by has changed (`Span::upkeep`). One that has to be bound again runs on the snapshot that it was bound for.
A declaration that keeps losing has the others deferred, and so has any holder of precedence those that redefine its tables. All these loops look at the statement's guard.

**Test.** `crates/log/src/conflict/tests.rs`: `a_change_that_has_lost_the_race_for_the_catalog_goes_next` and `a_table_that_is_reserved_is_not_redefined_or_written_along_with_a_change`;
`tests/stored.rs` there: `only_a_change_of_the_catalog_that_bears_on_a_write_has_it_derived_again`. The scene `beside-changes-of-the-catalog` in `tools/simulator/src/scene/precedence.rs`.

**Cost.** Changes of the schema can now wait for a holder of precedence.
