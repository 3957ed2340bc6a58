# A strict read was bound to the upstream's old schema

**Status:** fixed

**Found by** an independent test of following. Just after a migration at the upstream, a strict read got `42883`, `42702` or `22003` by the old columns, and a new prepared statement was described with them.

**Cause.** Only a run waited for the upstream's barrier. Binding did so only after errors about missing names.

**Fix.** A statement that fails to bind waits for the followed tables that its text mentions, as a read of them would, and is bound again. One that is prepared waits for its tables before it is described (`session/src/upstream_schema.rs`).

**Cost.** A Parse that is sent apart from its Execute takes a trip to the upstream. It waits a second at most, after which its description may be old and its run gets `0A000`. A mistake in a query of a followed table gets `57P03` while the upstream is away.

**Test.** `a_strict_read_is_bound_by_the_schema_that_the_upstream_had_when_it_was_sent` in `crates/weir/tests/upstream/reads.rs`.
