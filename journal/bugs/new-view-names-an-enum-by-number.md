# In a view, `pg_typeof` of an enum was a number

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** `pg_typeof(m)::text` gave the type's oid in a view, and its name in a query.

**Cause.** A definition knew only the names of built-in types.

**Fix.** It depends on the enum, and so knows its name and follows a renaming. Having no path, it qualifies any schema but `public`.

**Test.** The end of `tests/sql/routines.slt`.

**Cost.** None.
