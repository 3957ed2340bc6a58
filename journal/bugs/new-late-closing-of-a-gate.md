# A late request closed a gate that had been opened

**Status:** fixed

**How it showed.** It was found by reading, and then shown by the test. It was not seen in a cluster.

**Cause.** A request that closes a gate can time out, and be served after the one that opens it. The requests are [numbered](new-late-opening-of-a-gate.md), but the number was forgotten when the gate opened.
Writers on that worker then waited for a migration that was over, until the gate's lease of 3 s ended. Nothing was lost.

**Fix.** A worker remembers the latest number for 10 s after a gate has opened.

**Test.** `crates/worker/src/migration/writers.rs`: `a_late_request_does_not_close_the_gate_that_a_later_one_has_opened`.

**Cost.** A few bytes for each recent migration.
