# A query went on after its client had left

**Status:** fixed

**Found by** an independent test of views.

**How it showed.** Cold reads beside many writers were still running a minute after their connections had closed.

**Cause.** A query's socket was watched only while its rows were fetched. But much can be computed before the first fetch: a shared `WITH` query, or all of a one-off read of a view.

**Fix.** Queries, `COPY TO`, `DECLARE` and `EXPLAIN` are watched from their start, as writes are.

**Test.** `a_query_ends_when_its_client_leaves_before_it_has_begun_to_give_rows`, in `crates/weir/tests/sessions/harm.rs`.
