# 2.23 A dropped sequence started again at 1 in an open transaction

**Status:** fixed

**How it showed.** After 256 younger sequences had come and gone, an old one was forgotten as it was dropped, and a transaction that still drew from
it stored duplicates.

**Cause.** The state kept the dropped sequences with the highest ids, and took an unknown sequence for one that had given nothing.

**Fix.** It keeps the 256 that were dropped last. The leader refuses to reserve from, or restart, one that is neither in the catalog nor among those,
and the draw gets `42P01`.

**Test.** `crates/weir/tests/migrations/waits.rs`: `a_sequence_that_is_being_dropped_never_starts_over`.

**Cost.** The cluster's state has another encoding, so the versions of the log, the store and the node protocol are raised.
