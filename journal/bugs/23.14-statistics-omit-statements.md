# `pg_stat_statements` omitted statements, and lumped long ones together

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** A query that called `pg_sleep` or `set_config` had no row. Long inserts with quoted names all showed as `INSERT INTO`.

**Cause.** Only a list of kinds was counted. A text that had been cut within a string was cut again at its first quote of any kind.

**Fix.** Every statement is counted, as in PostgreSQL. A cut text loses only its last token.

**Cost.** Transaction control and settings now pass the sampler too.

**Test.** `statements_of_every_kind_are_counted` in `crates/weir/tests/watching/monitoring.rs`, and the last test in `crates/sql/src/shape.rs`.
