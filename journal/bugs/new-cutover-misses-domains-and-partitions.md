# The cutover silently loses a domain's newest rules, and what only a partition has

**Status:** fixed

**Found by** an independent test of following.

**Cause.** The probe's version of the upstream's catalog leaves out `pg_type` and `pg_sequence`, which matters if the tables are locked during the cutover. The list of dependents leaves out a partition's own sequences and its bounds.

**Fix.** The version covers domains, sequences, partitions, and the name of whatever a definition mentions, by way of `pg_depend`. If it has changed and the table is locked, the cutover is refused.
A partition's sequences are made too. Each level of partitions that leaves some rows out becomes a `CHECK`.

**Cost.** Whoever adds partitions as time goes on must drop that check. The cutover is refused for bounds that Weir cannot compute: hash partitions of which some are missing, or ranges of text under a collation that it lacks.

**Tests.** `crates/weir/tests/upstream/cutover.rs`: `a_locked_table_loses_nothing_that_was_changed_beside_it` and `partitions_leave_their_bounds_and_their_sequences`.
