# A volatile function was refused where release 0.2 had answered rightly

**Status:** fixed

**Found by** an independent test of the fix for 10.6.

**How it showed.** `SELECT ticket(id) FROM users WHERE email = 'ann' LIMIT 1` got `0A000` if `ticket` calls `nextval`. So did such a function in the `ON CONFLICT` of several rows, and `currval` of any sequence beside a writing `WITH`.

**Cause.** The first fix of 10.6 refused whatever a join might run too often, and the binder cannot know how many rows there will be.

**Fix.** Such calls are [subplans](../subplans.md). The `currval` fails only as it runs, if the `WITH` query has drawn from that very sequence for several rows.

**Test.** `tests/sql/subplans.slt`.
