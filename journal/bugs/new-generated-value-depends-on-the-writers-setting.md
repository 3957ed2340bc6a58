# Generated value depends on the writers setting

**Status:** fixed

**Found by** an independent test of the fixes of following.

**How it showed.** A followed column that is generated by a cast to text differs if the upstream sets `extra_float_digits` or `bytea_output`.

**Cause.** `upstream/src/apply/generated.rs` evaluates the expression again under Weir's settings.

**Fix.** Only the stored value can tell what the writer's settings were. Where the stream has it, as under `--follow` from PostgreSQL 18 on, Weir compares it with its own, and a difference stops the table.
Otherwise a stored column whose expression prints a float or a `bytea` stops its table at once (`upstream/src/catalog/depends_on_writer.sql`).
To read the value back from the table proves nothing of a row that has changed again since.

**Cost.** Before version 18, such a table is not followed even if nobody changes those settings. A publication's list of columns can leave the column out.

**Tests.** `no_value_is_computed_that_depends_on_the_settings_of_its_writer` and `generated_values_that_the_stream_has_are_compared_with_weirs` in `crates/weir/tests/upstream/generated.rs`.
