# 13.9 The cutover dropped constraints and unique indexes

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** Duplicates passed a partition's primary key, a unique index whose name a local index had, and one on an expression beside a
generated column.

**Cause.** Only the root's constraints were read. An index was known by its name. The check that users leave a followed table alone compared a table
id, which an index on an expression changes. And whatever failed was only a warning.

**Fix.** A partition's rules are limited to its bounds, and a domain's become its columns'. An index must have the upstream's keys and predicate. What
cannot be had [refuses the cutover](../a-cutover-that-refuses.md).

**Cost.** Checks and unique expressions are tested by a scan before they are added. The cutover of 150 empty tables and 500 partitions took 10 s,
where it took 3, in one run of a debug build against a release build.

**Test.** `crates/weir/tests/upstream/cutover.rs`: `the_rules_of_partitions_domains_and_expressions_come_too` and
`it_is_refused_for_what_it_would_lose_until_that_is_given_up`.
