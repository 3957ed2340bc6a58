# An ordered `DISTINCT` aggregate of a `regtype` is refused

**Status:** fixed

**Found** while the [silent differences](new-silent-differences.md) were being fixed, and caused by that fix.

**How it showed.** `json_agg(DISTINCT t ORDER BY t)` of a `regtype` got `42P10` once the database had types of its own. PostgreSQL runs it.

**Cause.** The argument had been replaced by its name before it was compared with the order. Without an order, the values also came in the order of their names, and not of their oids.

**Test.** `a_stored_type_is_printed_by_its_name_or_refused` in `crates/weir/tests/sessions/differences.rs`.
