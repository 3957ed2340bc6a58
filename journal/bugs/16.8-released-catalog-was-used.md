# A prepared locking query panicked after twenty migrations

**Status:** fixed

**Found by** an independent test of release 0.3.

**How it showed.** A prepared `SELECT ... FOR UPDATE` lay idle through twenty changes of other tables. When a driver then ran it with a limit on its rows, the worker panicked and the transaction was lost.

**Cause.** An idle statement lets go of an old catalog, to bound memory. Its binding then had an empty catalog in that place, and nothing told the two apart. The check of a query that is read in parts looked its table up there.
Three other places read the empty catalog: a later `set_config` call of one query, the choice of a write's snapshot at `READ COMMITTED`, and the check of a portal's grants.

**Fix.** A `Binding` always has its catalog. What a statement keeps without one is an `Outline`, and `LastBinding` is one or the other, so the compiler refuses the mistake (`txn/src/statement/binding.rs`).
To make the catalog an `Option` would have been less work, but each of its twenty readers could then have unwrapped it. The check itself now runs on the binding that is about to be run, so it also sees a unique key that has been dropped since.

**Cost.** None.

**Test.** `sessions::bindings::a_statement_that_has_let_go_of_its_catalog_runs_as_before`.
