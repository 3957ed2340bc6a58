# Small differences in settings, catalogs and privileges

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.**

| Statement | It | Now |
|---|---|---|
| `pg_get_serial_sequence` of a misspelt table or column | Gave NULL, so `setval` did nothing | An error, unless a name comes from a row. The planner may try such a call before a join that leaves the row out |
| `current_setting('search_path')` in a function | Ignored its `SET search_path` | That path |
| `information_schema` | Listed what the role had no right on | Relations and constraints take some privilege |
| `information_schema.domains`, once there was a domain | Got `XX000` | Its rows |
| `COMMENT ON CONSTRAINT ... ON DOMAIN` | Got `XX000` | Kept |
| To prepare a read of a custom setting that is not yet set | Got `42704` | It fails only when run |
| `interval(3)` under `IntervalStyle = iso_8601` | Was sent in the other style | That style |

**Cause.** Each was a case that had been left out.

**Fix.** As in the table.

**Test.** `questions_about_settings_and_the_schema_have_postgresqls_answers`, `a_plain_role_may_do_what_it_may_in_postgresql` and `an_interval_has_the_sessions_style_inside_text_json_and_rows` in `crates/weir/tests/sessions/differences.rs`.
