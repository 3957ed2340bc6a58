# 12.14 A failed statement kept its `set_config`

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** The role or the search path stayed changed, though a later call had failed the statement.

**Cause.** Only a local value opened a transaction.

**Fix.** Every statement with `set_config` runs in one.

**Test.** `crates/weir/tests/sessions/transcripts.rs`, `settings_outlast_only_what_succeeds_and_calls_see_those_before_them`.
