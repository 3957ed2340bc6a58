# K12 `sin`, `exp` and the like depended on the node

**Status:** fixed

**Found by** reading the documented differences.

**How it showed.** Two workers gave different last digits for a few arguments, if their C libraries or their processors differed. A view or a computed index that such nodes shared could then be wrong.

**Cause.** The functions came from the host, as PostgreSQL's do.

**Fix.** From format 3 on they are [correctly rounded](../correct-rounding.md).

**Test.** The end of `tests/sql/types.slt`, and `crates/expr/src/builtins/transcendental.rs`.

**Cost.** The last digit can differ from that of a PostgreSQL on the same host. An index, a check or a generated column of 0.2 keeps the host's functions until it is made again, and no query uses such an index meanwhile.
