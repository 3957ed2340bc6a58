# `setval` and `set_config` missed the calls before them

**Status:** fixed

**Found by** an independent test of clients.

**How it showed.** `SELECT setval('s', nextval('s') + 10) FROM generate_series(1, 3)` gave 11, 12, 13 for 11, 22, 33. A later `set_config` did not see a new time zone or search path. A subquery that saved a setting's old value gave the new one.

**Cause.** All arguments are computed before any call. The fix of 12.15 knew only `current_setting`, and ran the whole query again.

**Fix.** In a select list with no other clause and no table, each call has a query of its own. Any other query gets `0A000` before its first call, if it reads a sequence or a setting that any but its last call changes. The zone, the path and the role count as read. What a fenced subquery of one row reads does not.

**Test.** `settings_outlast_only_what_succeeds_and_calls_see_those_before_them`, in `crates/weir/tests/sessions/transcripts.rs`.
