# A ranking stays unreadable long after a burst of writes

**Status:** open

**Found by** an independent test of queues and overload.

**How it showed.** After 12 s of writes, a ranking of counts over a join gave no answer. With no clients, the workers went on scanning millions of rows a second, in one case for nine minutes.

**Cause.** An operator that is behind looks up heavy keys at its own position. Each is charged as one light lookup, although it can compute the key, or replay its changes.

**Fix.** Paying for all such work from a budget was written, but has not passed its checks.

**Test.** None.
