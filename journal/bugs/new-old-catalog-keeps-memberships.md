# An open transaction went on using a membership that had been revoked

**Status:** fixed

**Found by** an independent test of the privileges.

**How it showed.** It granted itself its former role's table, for good, or read that table through a view that it gave to the role. An old query of a replaced view also outlasted a `REVOKE`.

**Cause.** DDL checked ownership and membership by the transaction's own catalog, which a cursor can keep old. Only the privileges in a statement's `Needs` were checked again, and those of views by their latest queries.

**Fix.** A transaction with DDL has one catalog of rights: its own, with all that others have granted and revoked since (`Catalog::with_latest_rights`). Its statements' needs are checked in that, and its DDL must also pass there. A view needs what its bound query reads.

An independent test of this fix found two gaps, both closed. At first only revocations were applied, so a right that had moved to a group was refused. And a name could be found in a schema that had since dropped off the path: DDL now gets `40001` then.

**Cost.** While such a transaction is behind the latest schema, each statement goes through its catalog once, and each DDL statement is worked out twice.

**Test.** `crates/weir/tests/sessions/privileges.rs`, `a_transaction_that_stays_at_an_old_schema_loses_its_memberships_and_what_it_owned` and `an_old_query_of_a_view_needs_the_rights_for_what_it_reads`.
