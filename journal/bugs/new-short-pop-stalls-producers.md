# A serializable `SKIP LOCKED` that comes up short holds up its queue's producers

**Status:** open

**Found by** an independent test of the fix for 11.6. Inserts waited for up to 4 s, and most consumers got `40001`. `READ COMMITTED` is unharmed.

**Cause.** Such a pick now counts as having read its whole range, so it loses to each new job. A transaction that keeps losing takes read locks. The statement's own reruns no longer do, but the stall remains, probably from those that a lost commit takes for its client's next try.

**To try.** Take no read locks for that read. The fix of 11.6 stays, since write skew is worse.

**Expected failure.** `tests/known-bugs/short_pop_stalls_producers.py`.
