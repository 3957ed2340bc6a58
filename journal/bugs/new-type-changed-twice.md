# Two changes of a column's type both took effect

**Status:** fixed

**Found by** an independent test of migrations.

**How it showed.** `ALTER x TYPE int USING x + 1, ALTER x TYPE bigint` added one, and `timestamp(0)` followed by `timestamp(6)` lost the fractions. PostgreSQL goes by the last change, or refuses the second if the first has changed the type.

**Cause.** A widening left the earlier change's new values in the rewrite, and a precision or a domain did not count as part of the type.

**Fix.** The widening replaces them, and those count.

**Test.** The end of `tests/sql/rewrites.slt`.
