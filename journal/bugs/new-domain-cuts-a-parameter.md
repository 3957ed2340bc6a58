# `$1::d` cut a string to the length of its domain

**Status:** fixed

**Found by** an independent test of clients.

**How it showed.** For a domain over `varchar(2)`, `INSERT ... VALUES ($1::d)` stored `ab` for `abc`. PostgreSQL gives `22001`.

**Cause.** There an untyped parameter takes the domain as its type, and is checked as input. Weir gave it the base type and then cast it, which cuts.

**Fix.** Such a parameter is converted as for an assignment. One with a declared type is still cast.

**Test.** The end of `tests/sql/domains.slt`.
