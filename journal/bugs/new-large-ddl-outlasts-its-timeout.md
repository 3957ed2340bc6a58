# DDL with thousands of constraints outlasts `statement_timeout`

**Status:** open

**How it showed.** With a timeout of 0.2 s, a `CREATE TABLE` with 2,000 unnamed checks succeeded after 8.7 s on a busy machine, and so did one with 10,000 named checks. An `ALTER TABLE` that added 3,000 got `57014` only after 10.6 s.
A `GRANT` that named one table and one role 15,000 times each succeeded after 1.3 s. PostgreSQL ends such a `CREATE TABLE` or `ALTER TABLE` on time. This breaks [promise 63](../../docs/promises.md#the-list). Another connection's read was not delayed.

**Cause.** The timeout is not heeded while DDL is being bound, and that work grows faster than the text. To name a constraint, `choose_name` (`sql/src/ddl/editor.rs`) tries each number in turn, and each try looks through all constraints.

**Fix.** None yet. The loops of the binder would have to look for an interrupt.

**Test.** Expected to fail: `tests/known-bugs/many_constraints_outlast_a_timeout.py`.
