# 10.13 A domain was not checked in a record from JSON, and was checked twice in a cast

**Status:** fixed

**Found by** an independent test of the answers.

**How it showed.** `jsonb_populate_record(NULL::t, ...)` gave values that broke a column's domain. Casting a column to its own `NOT NULL` domain failed where an outer join had padded it.

**Cause.** No value has a domain as its type, so only a written cast checked one, and it always did.

**Fix.** The record's function checks every such field. The binder knows the domain of a column, through subqueries and views, and a cast to that domain does nothing.

**Test.** The end of `tests/sql/domains.slt`.

**Cost.** A cast of a view's column to a domain binds that view. The result of `coalesce`, `CASE` or a set operation has no domain, so a cast still checks it.
