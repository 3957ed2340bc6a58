# A migration at the upstream could go unnoticed

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** Two columns swapped their names, and Weir kept the old ones until the next migration.

**Cause.** The schema's digest was a sum of transaction ids. Transaction N replaced rows of N-1 and N+1.

**Fix.** It is a sum of their hashes. The sums that release 0.2 keeps in a shape are backed by such a digest, or by each column's own version.

**Test.** `a_migration_is_noticed_although_its_transaction_id_is_the_mean_of_those_it_replaces` in `crates/weir/tests/upstream/schema.rs`.
