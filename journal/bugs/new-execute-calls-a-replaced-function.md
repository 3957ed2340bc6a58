# The arguments of `EXECUTE` called a function that had been replaced

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** At `READ COMMITTED`, `EXECUTE i(f())` stored the value of `f` from before a `CREATE OR REPLACE` that had returned.

**Cause.** The arguments were bound by the last statement's catalog, before the snapshot was renewed.

**Fix.** They first get the schema that a query of no table would (`evaluate_arguments` in `session/src/lib.rs`).

**Cost.** At that level, an `EXECUTE` with arguments in a transaction asks the log for its position once more.

**Test.** `migrations::schema_reads::at_read_committed_the_arguments_of_execute_see_the_latest_schema`.
