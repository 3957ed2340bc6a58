# Admitting statements

Cached reads, pipelined writes and watches each made some of the general path's checks, and [missed others](bugs/12.7-dropped-user-goes-on.md). `session/src/admission.rs` now has all three: the session is valid, the binding is current, and the role has the rights.

We could have put the user into each binding's key, so that comparing catalogs checked it too. Then users with one role would share no plan. We could have checked once for each input from the client, but the catalog can change within a pipeline.
So each statement is checked. That costs two comparisons, unless the session has changed its role.

PostgreSQL checks a membership only at `SET ROLE`. Weir promises that a `REVOKE` applies from the next statement, and a pooled connection can keep its role for days. So we check it each time, and let the session go back to its own role.

`crates/weir/tests/sessions/admission.rs` runs 11 statements in 6 ways across 14 changes, on Weir and on PostgreSQL.
