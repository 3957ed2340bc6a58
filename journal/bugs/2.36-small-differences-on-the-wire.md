# 2.36 Small things that a driver was given otherwise than by PostgreSQL

**Status:** fixed

**How it showed.** Prepared DDL read its literals in the old zone. The arguments of `EXECUTE` named old tables. A read-only block
drew from a sequence through a replaced view. `MOVE` did not find a portal. A lone local `set_config` gave the old value. An empty
`"char"` was refused in binary. A last CSV line of `\.` was dropped. `GMT` was shown as `UTC`.

**Cause.** The first three used a binding that a later step replaced (see 2.5). The others were slips of their own.

**Fix.** Each is as in PostgreSQL. So are a startup parameter beside `options`, a backslash at the end of `COPY` data, and a
negative count or length in a binary array.

**Test.** `crates/weir/tests/sessions/transcripts.rs`, `a_prepared_statement_goes_by_the_schema_and_the_zone_that_it_runs_in` and
`small_things_that_drivers_rely_on`
