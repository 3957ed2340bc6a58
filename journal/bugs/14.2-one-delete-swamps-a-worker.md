# 14.2 One `DELETE` beneath a warm view swamped a worker

**Status:** fixed

**Found by** an independent test of partial state.

**How it showed.** A view counted distinct authors over a `LEFT JOIN` of 9,000 rows, and its key NULL was cached. Deleting one story took the worker to several times its `--memory`, and the key stopped answering.

**Cause.** The delete changed 1,499 groups, and the operator looked up the old row of each. Each was heavy, and each got a private flow over the same delete. A flow's allowance counted its lookups, but not the upqueries that answered them.

**Fix.** The upqueries for a flow's lookups share an allowance, of four times what the flow may cost (`Asker::Flow`). Beyond it the rows are unknown, so the keys that they touch become holes, and the next read computes those. Private flows are [on a lease](../bounding-a-storm.md).

**Cost.** A write that would take dearer lookups than that evicts its keys, where it used to be followed.

**Test.** `a_change_that_would_take_many_heavy_lookups_costs_about_what_its_key_did` in `crates/weir/tests/heavy_keys.rs`.
