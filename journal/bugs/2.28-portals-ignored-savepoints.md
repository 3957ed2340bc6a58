# 2.28 Portals gave rows that were rolled back, and were destroyed by an error in a later savepoint

**Status:** fixed

**How it showed.** A driver's cursor went on after `ROLLBACK TO`, and a loop that handled each row's error in a savepoint got
`34000`.

**Cause.** Portals were kept apart from the transaction's cursors, and ended only when a ReadyForQuery found no sound transaction.

**Fix.** There is one mechanism, in `worker/src/session/cursor.rs`: a cursor is a portal. All share their names and their limit of
1,024, and end with their transaction or savepoint.

**Test.** `crates/weir/tests/sessions/transcripts.rs`, `portals_follow_savepoints_and_end_with_their_transaction` and
`portals_and_cursors_share_their_names`
