# `SET transaction_timeout = 0` got `42704`

**Status:** fixed

**How it showed.** Weir says that it is PostgreSQL 18, and every script of `pg_dump` 17 and later begins with that statement.

**Cause.** The list of PostgreSQL's settings was that of version 15.

**Fix.** The list has those of versions 16 to 18, which get `0A000`. `transaction_timeout` takes 0, which is how Weir behaves, and refuses any other value.

**Test.** `crates/worker/src/settings.rs`: `values_are_spelled_one_way_or_refused`.
