# A late request opened the gate of a later migration

**Status:** fixed

**How it showed.** An independent audit found it in the code. It was not seen in a cluster.

**Cause.** All transactions of a session close the same gate. The request that opens it is served only once a worker has reached the change, and is not awaited if some worker is silent.
So it could be served after the session's next change had closed the gate again. A writer that passed then would get `40001`.

**Fix.** The requests are numbered, and one that is older than the request which closed a gate leaves it alone.

**Test.** `crates/worker/src/migration/writers.rs`: `a_late_request_leaves_alone_the_gate_that_a_later_one_has_closed`.

**Cost.** The request for writers has a new field, in protocol `weir/016`.
