# `setval` and `set_config` missed the calls before them

**Status:** fixed

**Found by** an independent test of clients.

**How it showed.** `SELECT setval('s', nextval('s') + 10) FROM generate_series(1, 3)` gave 11, 12, 13 for 11, 22, 33. A later `set_config` did not see a new time zone or search path. A subquery that saved a setting's old value gave the new one.

**Cause.** All arguments are computed before any call. The fix of 12.15 knew only `current_setting`, and ran the whole query again.

**Fix.** In a select list with no other clause and no table, each call has a query of its own. Any other query gets `0A000` if it reads a sequence or a setting that an earlier call changes, unless a fenced subquery of one row reads that. So does `clock_timestamp` after `pg_sleep`.

The first fix went by the names of settings, and missed `has_table_privilege`, `to_regclass` and `session_authorization`. Now the values that the binder has read are compared after each call. If the role or the path has changed, the query must also bind to the same plan.

**Test.** `settings_outlast_only_what_succeeds_and_calls_see_those_before_them`, in `crates/weir/tests/sessions/transcripts.rs`.

**Cost.** A query is refused if an earlier `set_config` takes its own tables off the path, though PostgreSQL has found those already.
