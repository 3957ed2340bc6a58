# The cutover took away a `REPLICA IDENTITY FULL` that the upstream's owner had set

**Status:** fixed

**Found by** an independent test of following. Release 0.2 did not have it.

**How it showed.** After `DROP SUBSCRIPTION`, the owner's `test_decoding` slot no longer got old rows.

**Cause.** Weir recorded in advance every identity that its event trigger might replace, and later took any `FULL` for its own.

**Fix.** Only an identity that Weir does replace is recorded. The trigger notes it in the same statement, and drops the note once the table no longer has `FULL`.

| Where the trigger could note it | Why not |
|---|---|
| In the publication's comment | Migrations would wait for each other's lock on it |
| In a table | The owner's `FOR ALL TABLES` would publish it, and a crash empties an unlogged one |
| **In a function for each table, in the trigger's schema** | Chosen |

Setting `FULL` on a table that already has Weir's leaves no trace. So if the database has a slot whose plugin is not `pgoutput`, the cutover leaves `FULL` on such tables and names them in warnings.

**Left.** If the owner sets `FULL` over Weir's, and makes the slot or publication that needs it only after the cutover, the table has its first identity back by then.

**Tests.** `crates/weir/tests/upstream/replica_identities.rs`: the two that begin with `the_cutover`.
