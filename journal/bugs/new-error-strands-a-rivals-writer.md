# A block got `40001` for an error that it had rolled back, after a rival migration

**Status:** fixed

**How it showed.** The test of histories found it (seed 950325). A block updated a table, which a migration of another table then read. A statement of the block failed, it went back to a savepoint, and its `COMMIT` got `40001`.

**Cause.** An error shows a block its schema, so it cannot move on afterwards. This one had to come after the migration, which had not seen its rows. It moved on beforehand only for a new query or default.

**Fix.** It does so for a rival too (`Session::must_not_fail_behind`). With an open cursor it still does not, and can get that `40001` ([4.6](4.6-migration-fails-a-valid-write.md)).

**Test.** `crates/weir/tests/migrations/order.rs`: `a_writer_moves_past_a_rival_before_an_error_would_hold_it_back`.
