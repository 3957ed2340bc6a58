# DDL with thousands of constraints outlasted `statement_timeout`

**Status:** fixed

**How it showed.** With a timeout of 0.2 s, a `CREATE TABLE` with 2,000 unnamed checks succeeded after 8.7 s on a busy machine, and so did one with 10,000 named checks. An `ALTER TABLE` that added 3,000 got `57014` only after 10.6 s.
A `GRANT` that named one table and one role 15,000 times each succeeded after 1.3 s. This broke [promise 63](../../tools/audit/promises.md).
A `TRUNCATE` of a table with 1,500 indexes also ignored its timeout, and held a thread that serves clients for 2 s.

**Cause.** DDL is bound in one piece that cannot pause, and that work grows faster than the text. Nothing looked at the statement's guard from then until the change had been sent to the log.

**Fix.**

- DDL is bound under its statement's guard (`Guard::run_aside`, `fuel::until`). The binder's loops and the planner ask it at each turn. That covers a lone statement, one in a block, one that waits in the log, and a skipped one that is tried again at its commit.
- In a block, the checks of new constraints yield as a query does.
- The guard is asked once more just before a change or a `TRUNCATE` is sent (`Race::run`), and while it waits for the log to be in reach. After that the answer is its real outcome, as before.
- What cannot be stopped no longer searches all constraints for each one: the comparisons of two catalogs, which voters and other workers make too. A `TRUNCATE` edits the catalog once, and not twice for each index.

Constraints get the same names as before.

**Test.** `crates/sql/tests/sql/stops.rs` stops 19 kinds of large change at each of many points. `crates/weir/tests/migrations/stops.rs` does so by a timeout and by a cancel request, and has a rename time out while it asks a silent worker.

**Cost.** A change that would have succeeded after its timeout now fails with `57014`. Binding is still quadratic: 6,000 checks take about 10 s in a lightly optimized build.
The clock starts after the text has been parsed, as it does for a query.
