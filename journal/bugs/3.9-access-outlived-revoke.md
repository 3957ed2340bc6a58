# 3.9 `FETCH` and `COMMIT` went on after `REVOKE` or `DROP ROLE`, and so did a transaction on a worker that was cut off

**Status:** fixed

**How it showed.** A cursor gave a whole table after its grant had gone, and a dropped role's `COMMIT` added a row.

**Cause.** Grants were checked only where a statement was bound, and in a transaction against a head of any age.

**Fix.** A portal keeps the binding that its rows come from, and each fetch checks it. Every statement but an end of a block
checks that its role exists, and so does the commit of any write. In a transaction, these checks first make sure that the worker
has missed no schema change.

**Test.** `crates/weir/tests/sessions/bindings.rs`, `cursors_portals_and_commits_end_with_their_roles_access` and
`a_transaction_does_not_go_on_by_grants_that_its_worker_cannot_vouch_for`

**Cost.** While a worker has had no proof from the log for a second, the open transactions of roles other than `weir` wait for one
or get `57P03`. They used to go on reading their snapshots.
