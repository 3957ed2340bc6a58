# 2.5 `COPY TO` beside a migration exported wrong values, or killed the worker

**Status:** fixed

**How it showed.** A `COPY` that was prepared before an `ALTER TABLE`, or raced with one, wrote the new rows under the old
columns.

**Cause.** The columns came from the binding that the statement had before it was bound again to run.

**Fix.** They come from the binding that ran. The other users of the earlier binding are mended under 2.36.

**Test.** `crates/weir/tests/sessions/bindings.rs`, `a_prepared_copy_has_the_columns_that_its_table_has_now`
