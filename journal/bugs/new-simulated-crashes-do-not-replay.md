# The simulations of the log and the store ran differently each time

**Status:** fixed

**How it showed.** Tests with a fixed seed failed now and then, but only when others ran beside them.

**Cause.** Tokio numbers the tasks of all runtimes in a process from one counter, and a runtime that ends drops its tasks in an order that depends on those numbers.
So a node that crashed closed its sockets in an order that other tests decided, and each closing draws a delay from the seed. `tools/simulator` gives each seed a process, and was not affected.

**Fix.** In `crates/net/src/sim.rs`, a node that crashes closes its sockets in the order of their opening.

**Test.** `crates/log/tests/simulation/main.rs`, `a_seed_replays_whatever_other_tests_are_doing`.
