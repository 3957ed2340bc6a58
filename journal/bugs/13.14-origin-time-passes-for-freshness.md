# 13.14 A replication origin's clock made a backlog pass for fresh

**Status:** fixed

**Found by** a review of the code.

**How it showed.** A view answered from rows that were ten seconds old, under a bound of one.

**Cause.** A commit's time was taken to be on the upstream's clock. Under a replication origin it is the origin's.

**Fix.** Only probes prove freshness. An applier that is behind remembers 512 of them, where it kept 64.

**Cost.** While a backlog from an outage is applied, `lag_ms` does not fall until its end.

**Test.** `crates/weir/tests/upstream/failures.rs`: `the_time_of_a_commit_proves_nothing_fresh`.
