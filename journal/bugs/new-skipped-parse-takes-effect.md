# A client ran an unnamed statement that it had been told was skipped

**Status:** fixed

**How it showed.** An independent audit of [that fix](new-rerun-kept-parts-of-the-first-run.md). A batch had an `UPDATE` and then a `DELETE`, each as the unnamed statement. On its second run the `UPDATE` failed.
Its client bound the unnamed statement again, which in PostgreSQL is still the `UPDATE`, and the `DELETE` was run.

**Cause.** A failure closes the statements whose Parse it takes back, but had no record of an unnamed one that returns no rows.

**Fix.** The batch notes where the unnamed statement was last parsed (`postgres/src/rerun.rs`).

**Test.** `crates/weir/tests/sessions/reruns.rs`: `an_unnamed_statement_that_its_client_takes_for_skipped_cannot_be_run`.

**Cost.** That client gets `26000`, and must parse its statement again.
