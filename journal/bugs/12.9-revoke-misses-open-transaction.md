# 12.9 Some rights outlasted `REVOKE` in an open transaction

**Status:** fixed

**Found by** an independent test of the privileges.

**How it showed.** It kept `USAGE` on a schema, its rights on sequences, and whatever a view that it had just made could read.

**Cause.** The first two were checked in passing, by the snapshot's catalog. The latest catalog did not have the new view.

**Fix.** The binder adds them to the statement's `Needs`, which are checked by the latest grants. So is what the owners of the transaction's own views need. A transaction with DDL is refused once its user can no longer become a superuser, if it could before.

**Test.** `crates/weir/tests/sessions/privileges.rs`, `a_revoke_reaches_every_right_of_an_open_transaction`.
