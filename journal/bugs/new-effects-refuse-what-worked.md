# The checks of effects refused statements that had worked

**Status:** fixed

**Found by** an independent test of the fixes of SQL.

**How it showed.** `nextval` in a `WITH` query that a subquery or two outer joins read, or in an `IN` of several columns, got `0A000`. So did `set_config` over several rows of `pg_settings`.

**Cause.** A shared query runs before its readers, so the binder refused it unless some reader was sure to be reached. And to name `pg_settings` counted as reading every setting after each call.

**Fix.** Such a query now has a [gate](../effects-on-demand.md#gates), and runs only if some row would come to it. `pg_settings` in the `FROM` counts as read before the first call, as it is in PostgreSQL. A setting that has changed matters only if the query then binds otherwise.

**Cost.** A gate reads its outer rows once more, as far as the first. Still refused: a shared query with an effect that is read only under a `CASE`, by a correlated `LIMIT`, by `> ANY`, or for the rows of a volatile plan.

**Test.** `a_shared_query_has_its_effects_only_if_some_row_comes_to_it` and `set_config_changes_no_literal_or_name_of_its_own_statement` in `crates/weir/tests/sessions/effects.rs`.
