# After two failed replacements, a shard's last replica was never copied

**Status:** fixed

**How it showed.** Two of three workers were lost, and two new ones died early. Two sound ones after them were given nothing, and every shard stayed at one replica.

**Cause.** Nobody is given up on while most workers and most replicas are away. The fix of 5.16 had added the second test, but the first still counted members that had held next to nothing.

**Fix.** A lost member counts only if it served at least half of the mean.

**Test.** `crates/cluster/tests/controller/copies.rs`: `replacements_that_die_early_do_not_leave_a_last_replica_alone`.
