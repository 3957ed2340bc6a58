# The suspended portal of a `FETCH` gave the rest of its rows after a `REVOKE`

**Status:** fixed

**How it showed.** A client ran `FETCH ALL` as a portal, and asked for one row. After a `REVOKE` had returned, it asked for another and got it. These are only rows that the `FETCH` had read while the role was allowed to.
PostgreSQL does the same, and lets every open cursor go on. But [the documents](../../docs/security.md) promise that a `REVOKE` applies to a portal from its next fetch (promise 47). A new `FETCH`, and the portal of a `SELECT`, get `42501`.

**Cause.** A `FETCH` takes all its rows from the cursor at once (`advance` in `worker/src/session/cursor.rs`). They did not carry the cursor's binding, which is what [each fetch checks](3.9-access-outlived-revoke.md).

**Fix.** The rows keep that binding, and so does the portal that is left with them.

**Test.** `crates/weir/tests/sessions/bindings.rs`: `cursors_portals_and_commits_end_with_their_roles_access`.

**Cost.** None.
