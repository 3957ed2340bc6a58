# 5.15 Slow lookups of names prevented every new connection

**Status:** fixed

**How it showed.** With lookups that took 2 s, the death of the leader stopped the cluster.

**Cause.** The lookup counted toward the second that a connection may take, and a late answer was thrown away.

**Fix.** A lookup runs to its end by itself, and its answer is kept. A connection waits 100 ms for a new one, and then goes by the last (`net/src/names.rs`). The commands look the voters up before they call.

**Test.** `crates/net/src/names.rs`, `a_slow_lookup_outlasts_its_caller_and_then_holds_nobody_up`.
