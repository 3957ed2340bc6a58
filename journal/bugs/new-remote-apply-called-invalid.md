# `synchronous_commit = remote_apply` was called an invalid value

**Status:** fixed

**How it showed.** It got `22023`, though PostgreSQL has it. What Weir lacks gets `0A000`.

**Cause.** The setting listed only the values that Weir honours.

**Fix.** That value is refused as unsupported.

**Test.** `crates/worker/src/settings.rs`: `values_are_spelled_one_way_or_refused`.
