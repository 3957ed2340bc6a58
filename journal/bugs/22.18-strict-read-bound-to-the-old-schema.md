# A strict read after an upstream's migration was bound to the old schema

**Status:** fixed

**Found by** an independent test of following. It got `42883`, `42702` or `22003`, or was described with the old columns.

**Cause.** Binding waited for the upstream only after a listed error, and preparing never did.

**Fix.** In a follower, any failure to bind waits for a barrier and for the tables that the text names, and is tried again. Preparing a read of followed tables waits as its run would.

**Cost.** A round trip for such an error, and for a statement that is prepared apart from its run. Preparing gets `57P03` where a run would.

**Left.** While a subscription is failing, and after a transaction's first statement, an error of binding is still that of Weir's schema.

**Test.** `a_strict_read_is_bound_to_the_schema_that_the_upstream_has` in `crates/weir/tests/upstream/meaning.rs`.
