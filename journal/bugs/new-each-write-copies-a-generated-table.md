# Each write copies a generated table

**Status:** fixed

**Found by** an independent test of the fixes of following.

**How it showed.** Each write has a followed table copied again, if a generated column reads a type in a schema that Weir's role may not use.

**Cause.** The new check in `upstream/src/apply/generated.rs` names the type, and its refusal is answered by a copy.

**Fix.** Where the role cannot name a type, the check sends a `citext` as `text`, and an enum's label as its rank. A value that the stream has is compared with that, and needs no query.
Each copy first tries the check on no rows. So an expression that the role cannot run stops its table with the upstream's error, and is not answered by copies.

**Cost.** An expression that itself names a function, an operator or a collation of such a schema needs `USAGE` on it. A batch with such a type takes one more query.

**Test.** `values_are_confirmed_though_the_role_cannot_name_their_types` in `crates/weir/tests/upstream/generated.rs`.
