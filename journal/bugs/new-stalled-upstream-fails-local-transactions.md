# A stalled upstream timed out transactions that did not need it

**Status:** fixed

**Found by** an independent test of [the fix for reading transactions](new-reader-of-a-followed-table-gets-40001.md).

**How it showed.** For a second after the upstream stalled, a transaction over Weir's own tables got `57014` under a `statement_timeout` of 500 ms.

**Cause.** It waited for the upstream for up to a second, whatever its timeout.

**Fix.** It waits for a quarter of that timeout at most.

**Test.** None in the repository, since it would race the clock. It was checked by pausing the upstream's sessions.
