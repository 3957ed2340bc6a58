# A guarded step ran twice if its rival committed while its look was being bound

**Status:** fixed

**Found by** reading the code, and then racing two clients.

**How it showed.** Each client updated a row unless a marker table existed, and then made that table. With a look that took some milliseconds to bind, the update was made twice in about one round of twenty.

**Cause.** A transaction with no snapshot [noted its look](new-guarded-step-runs-twice.md) at the position that its worker had reached after the binding. That could be past the rival's commit, which the binding had not seen.

**Fix.** The look counts from before the binding began (`session/src/transaction/schema_reads.rs`).

**Cost.** None.

**Test.** `migrations::schema_reads::a_look_counts_from_before_its_statement_is_bound`.
