# Stopping a worker and then the leader holds up writes for 10 s

**Status:** fixed

**Found by** an independent test of the fix for 11.9.

**Cause.** The log still notes the stopped worker as a holder of locks, so the next leader waits a whole lease for it.

**Fix.** A worker that stops ends its lease, and waits for one more entry. The end of a lease drops its worker's areas from the notes.

**Test.** The last case of `crates/commit/tests/locks/4-failures`.
