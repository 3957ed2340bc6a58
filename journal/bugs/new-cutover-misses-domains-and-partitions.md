# The cutover silently loses a domain's newest rules, and what only a partition has

**Status:** open

**Found by** an independent test of following.

**Cause.** The probe's version of the upstream's catalog leaves out `pg_type` and `pg_sequence`, which matters if the tables are locked during the cutover. The list of dependents leaves out a partition's own sequences and its bounds.

**To try.** Add those to `catalog/version.sql` and `catalog/dependents.sql`. Not attempted.

**Expected failure.** `tests/known-bugs/locked_cutover_misses_a_domain.py`, `tests/known-bugs/cutover_loses_what_partitions_have.py`.
