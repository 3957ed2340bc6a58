# Four statements asked for rights that PostgreSQL does not

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** A prepared `CREATE TABLE AS` failed for good once its source had been replaced. `FOR UPDATE` of a view needed `UPDATE` on the table beneath, and none on the view. `UPDATE` on a sequence did not allow `nextval`. `ALTER ROLE CURRENT_USER PASSWORD` took a superuser.

**Cause.** The first was checked against its last binding, before it could be bound again. The others were gaps in `sql/src/needs.rs`.

**Fix.** DDL with a query is checked as it is bound. A lock through views needs `UPDATE` on the outermost, and each owner needs it on what is next beneath. The other two are allowed.

**Cost.** A role that may update a table, but only read a view of it, can no longer lock rows through that view.

**Test.** The last three of `crates/weir/tests/sessions/privileges.rs`.
