# Nested casts under `ROLLUP` passed the memory limit

**Status:** fixed

**Found by** a review of the fix for 10.8.

**How it showed.** A short query with nested casts to a domain took more memory to bind than any statement may, if it had grouping sets.

**Cause.** The label of a grouping key is one node, but stands for its whole value. It was expanded before anything had paid for that.

**Fix.** `charge_unlabelled` pays first.

**Test.** The query with `ROLLUP` in `crates/exec/tests/exec/memory.rs`.
