# The document of a whole row had other keys than in PostgreSQL

**Status:** fixed

**How it showed.** `SELECT to_json(d) FROM docs d(n)` had the key `n`, where PostgreSQL keeps the table's `id`. And `jsonb_agg(e.*)` over `jsonb_array_elements(...) e`
wrapped each element in `{"value": ...}`. Neither gave an error.

**Cause.** A whole row was built from the names that `*` sees. In PostgreSQL the row of a table or a view has that relation's own type, whatever an alias calls its columns,
and a function with one column has no row at all.

**Fix.** A table or a view keeps its declared names beside an alias's. `f.*` of such a function is its value, as `f` alone was (`sql/src/bind/scope.rs`).

**Test.** The last cases of `crates/sql/tests/sql/answers/json.sql`.

**Cost.** A view that was made before keeps its old keys until it is bound again.
