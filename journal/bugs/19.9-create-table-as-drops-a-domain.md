# `CREATE TABLE AS` dropped a domain, and so its checks

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** The new table took values that the domain forbids, where PostgreSQL gives `23514`.

**Cause.** A query's columns carried only their base types.

**Fix.** The binder already followed domains for `pg_typeof`. It now follows them through set operations, `VALUES` and `USING` too, and the new table's columns take them. A call such as `unnest` or `lag` has no domain if its arguments have none: a first version refused those too, as an independent test of the fix found. Where it cannot tell, as for `coalesce` of two such values, the statement gets `0A000`. A table that an earlier release made keeps its base types: nothing records where its columns came from.

**Cost.** That refusal, which a cast avoids.

**Test.** The end of `tests/sql/domains.slt`, which PostgreSQL passes too.
