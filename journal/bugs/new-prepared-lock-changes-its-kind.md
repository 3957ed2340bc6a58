# A prepared `FOR UPDATE` killed its worker once its relation was of another kind

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** A view was replaced by a materialized one, or a view of constants by a table. Each worker that then ran a prepared `SELECT ... FOR UPDATE` of it died. Any role could do that with temporary objects.

**Cause.** A query that locks a table's rows goes the way of a write, and one with no such rows the way of a read. The session chose by the old binding, and then ran the new one.

**Fix.** A statement takes no new binding of another kind, unless both are writes. Nor does the form of it that is bound for a portal with a row limit.

**Cost.** It gets `0A000` and must be prepared again, as when its columns have changed.

**Test.** `a_prepared_lock_survives_its_relation_becoming_another_kind` in `crates/weir/tests/sessions/bindings.rs`.
