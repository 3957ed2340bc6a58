# Steady changes of the upstream's schema stopped all following

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** With 500 tables, and a staging table that was truncated five times a second, Weir applied nothing.

**Cause.** The applier read the shapes again and again, until the probes before and after agreed.

**Fix.** It reads the shapes and their digest at one snapshot, and applies the transactions that this has. Later changes wait for the next round.

**Test.** `changes_are_applied_although_the_schema_never_rests` in `crates/weir/tests/upstream/schema.rs`.
