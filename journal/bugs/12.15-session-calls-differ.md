# 12.15 Settings, `pg_notify` and `LISTEN` differed from PostgreSQL's

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** A custom setting became unknown once it was reset. A `set_config` did not see the one before it. `OFFSET` skipped calls. `LISTEN` began before its commit.

**Cause.** The session kept no names of settings, computed all arguments in one query first, and took its position at the `LISTEN`.

**Fix.** It keeps the names. A query of one row and no table is run again before each `set_config`, and any other that reads what an earlier call sets gets `0A000`. Skipped rows make their calls. `LISTEN` takes its position at the commit.

**Test.** `crates/weir/tests/sessions/transcripts.rs`, `settings_outlast_only_what_succeeds_and_calls_see_those_before_them`, and that of 12.12.

**Cost.** One more round trip at the commit of a `LISTEN`.
