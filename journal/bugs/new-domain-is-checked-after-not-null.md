# A row that breaks a domain and a `NOT NULL` gets the other error

**Status:** fixed

**Found by** the fuzzer of histories, at seed 730040. Release 0.3 does the same.

**How it showed.** One value of an `INSERT` broke its domain's check, and another column's was NULL where it may not be. Weir gave `23502`, and PostgreSQL `23514`. The row is refused either way.

**Cause.** PostgreSQL checks a domain when it converts the value, before any constraint of the row. Weir checked it with the table's checks, after `NOT NULL`.

**Fix.** The checks of domains come first.

**Test.** The end of `tests/sql/domains.slt`.
