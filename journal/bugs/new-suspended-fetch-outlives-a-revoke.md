# The suspended portal of a `FETCH` gives the rest of its rows after a `REVOKE`

**Status:** open

**How it showed.** A client ran `FETCH ALL` as a portal, and asked for one row. After a `REVOKE` had returned, it asked for another and got it. These are only rows that the `FETCH` had read while the role was allowed to.
PostgreSQL does the same, and lets every open cursor go on. But [the documents](../../docs/security.md) promise that a `REVOKE` applies to a portal from its next fetch (promise 47). A new `FETCH`, and the portal of a `SELECT`, get `42501`.

**Cause.** A `FETCH` takes all its rows from the cursor at once (`advance` in `worker/src/session/cursor.rs`). They do not carry the cursor's binding, which is what [each fetch checks](3.9-access-outlived-revoke.md).

**Fix.** None yet. The rows would have to keep that binding.

**Test.** Expected to fail: `tests/known-bugs/suspended_fetch_outlives_a_revoke.py`.
