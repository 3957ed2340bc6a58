# 5.16 After three failed replacements a lost worker was never rebuilt

**Status:** fixed

**How it showed.** Three new workers each died early. A sound fourth was given no shard, though two replicas of each had been up throughout.

**Cause.** Nobody is given up on while most workers are away, and members that had held next to nothing were counted.

**Fix.** That rule holds only if most of the replicas are away too.

**Test.** `crates/cluster/tests/controller/copies.rs`: `replacements_that_die_early_do_not_stop_the_repair`.
