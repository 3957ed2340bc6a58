# The cutover dropped a domain's `NOT NULL` with only a warning

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** An outer join had put NULL in a column whose domain forbids it. The cutover asked for no waiver.

**Cause.** The search for rows that break a rule left out `NOT NULL`.

**Fix.** It covers each `NOT NULL` that Weir's table does not enforce yet.

**Test.** `a_cutover_is_refused_if_a_column_has_a_null_that_its_domain_forbids` in `crates/weir/tests/upstream/cutover.rs`.
