# A rewrite changed its table's oid

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** After `CREATE INDEX` on an expression, a view with `WHERE of_table = 'users'::regclass` missed rows that its query gave.

**Cause.** A rewritten table is a new one, and its oid was its id. Views, defaults, checks and users' own rows kept the old number.

**Fix.** A table's oid is its first id. To bind the definitions again would have left the stored oids behind.

**Test.** The end of `tests/sql/generated.slt`.

**Cost.** It needs format 3.
